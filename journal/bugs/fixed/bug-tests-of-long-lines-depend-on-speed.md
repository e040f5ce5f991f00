# A test of masks in long lines got 503 under the race detector

State: fixed

**Found by** CI, on a crowded machine.

**How it showed.** `TestNoMatchRunsFromALinesHeadIntoALaterPiece` failed once with "the cluster is busy".

**Cause.** A gateway now [stops dividing a request whose time is up](bug-edited-drop-rule-stalls-backlog.md). The tests of rules run on the real clock, with lines of many megabytes, and their fake store had never looked at a deadline. So that fix made them timed tests.

**Fix.** Their gateway has no deadline to speak of. They assert what they did. `TestARequestThatIsOutOfTimeIsNotDividedByEarlierRules` checks the deadline, on a fake clock.

**Rejected.** A fake clock for these too. It starts in 2000, which changes how their dates are read.
