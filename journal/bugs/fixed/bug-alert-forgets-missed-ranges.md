# An edit, or a long outage, forgets all missed runs

State: fixed

**Found by** an independent test of alerts.

**How it showed.** Nothing was made up if the rule was edited in an outage, or if that passed 10 minutes.

**Cause.** An edit forgot the last run, and a rule that was too far behind jumped to the present.

**Fix.** The last 10 minutes are always made up, and `AlertRuleFailing` names the rest.

**Cost.** None beyond the runs.

**Test.** `TestEachMissedRunIsMadeUpOrReported` in `internal/read/alerting`.

**Found in the fix.** Skipped time counted towards `for`. `TestSkippedTimeDoesNotCountTowardsFor` in `internal/model/alert` covers that.
