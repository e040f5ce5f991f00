# An edit runs a rule in the past, and resolves its alert

State: fixed

**Found by** an independent test of alerts.

**How it showed.** A firing rule was given a longer `every`, and was resolved while its errors went on.

**Cause.** An edit forgot the last run, so the latest time of the new schedule, hours ago, passed for news.

**Fix.** An edit keeps the position, and adds one run at its own time.

**Cost.** None.

**Test.** `TestAnEditedRuleRunsAtOnceAndNeverInThePast` in `internal/read/alerting`.
