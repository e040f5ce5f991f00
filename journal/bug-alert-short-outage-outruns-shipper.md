# After a short outage, a rule runs before the senders have retried

State: open

**Found by** an independent test of [the fix for longer outages](bug-alert-catch-up-outruns-shipper.md).

**How it shows.** A rule has `every: 60s` and `over: 70s`. The only gateway is down for 50 s, from 20 s before a run. Panics that were logged meanwhile are stored, but none fires, and no run is reported as skipped.

**Cause.** A rule waits for senders only if it is late, which takes a lag of `every`, within 10 s to 2 minutes. This run lags by 30 s, so its first answer counts. The next run's range begins after the lines.

**Left to try.** Wait after any failed run, and for any run that was due before the gateway took the rule. That adds 10 s to one busy answer and to a takeover, where no sender was held up.
It also misses a run that falls due just after the outage. So count the 10 s from when the cluster took lines again, which a gateway does not know today.

**Test.** `TestARunThatAShortOutageMissedWaitsForSenders` in `internal/read/alerting`.
