# One range that cannot be answered blinds a rule

State: fixed

**Found by** an independent test of alerts.

**How it showed.** A storm was too large for a rule's subquery. For 10 minutes no later range was run.

**Cause.** A lasting refusal was repeated as an outage is.

**Fix.** After a failure the rule tries the present. A range that keeps failing while that answers is skipped and reported.

**Cost.** Half of the tries in an outage are such probes.

**Test.** `TestARangeThatAlwaysFailsIsSkippedAndNoOther` in `internal/read/alerting`.
