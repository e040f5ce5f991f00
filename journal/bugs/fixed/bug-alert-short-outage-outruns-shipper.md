# After a short outage, a rule runs before the senders have retried

State: fixed

**Found by** an independent test of [the fix for longer outages](bug-alert-catch-up-outruns-shipper.md).

**How it showed.** A rule had `every: 60s` and `over: 70s`. The only gateway was down for 50 s, from 20 s before a run. Panics that were logged meanwhile were stored, but none fired.

**Cause.** A rule waited for senders only if it lagged by its `every`. The next run's range began after the lines.

**Fix.** It also waits after a failed run, and if the gateway started, woke or failed to save lines in the 10 s before the run.

**Cost.** Such a run counts 10 s later, and is made twice. A sender that was held up where the rule's gateway saw nothing must still be allowed for in `over`.

**Test.** `TestARunJustAfterAShortOutageWaitsForSenders` in `internal/read/alerting`.
