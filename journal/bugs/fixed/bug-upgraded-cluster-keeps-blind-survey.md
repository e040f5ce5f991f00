# An upgraded cluster still refuses backlogs beside a missing shard

State: fixed

**Found by** an independent test of [surveys of past times](bug-past-rule-change-stops-diverting.md).

**How it showed.** After a change under release 0.3.1 and an upgrade, 19 of 32 keyed requests with old lines got 503.

**Cause.** The survey of that change knew nothing of past times, and gateways went by it alone.

**Fix.** It takes them from the next survey, which the upgrade starts.

**Test.** `TestASurveyFromBeforeTheUpgradeLearnsThePastFromALaterOne` in `write/survey`.
