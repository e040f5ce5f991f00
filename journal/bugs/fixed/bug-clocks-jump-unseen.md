# If every clock jumps ahead while control is down, retention deletes lines early

State: fixed

**Found by** the fix for [a jump that a controller sees](bug-all-clocks-jump-ahead.md).

**How it showed.** A controller that starts with every clock a year ahead keeps 6 fewer hours of lines each day.

**Cause.** It took the year for an outage, and made up for it. If every machine has restarted, nothing tells the two apart.
The same trust in the clocks let a jump cancel the raising of a retention: the horizon did not wait for the longer one.

**Fix.** Lines age by a tally in the map, and not by the clocks. It gains only time that the controller, or most nodes, saw pass on a monotonic clock.
Each node counts it on, so an outage of control is made up for as before. Any other lead of the clocks is granted once it has lasted for a whole retention.
The lines from before it have had their time by then, and the later ones were dated with that lead. Nothing has to recognise a jump, so there is no threshold.

**What was weighed.** Never granting unseen time would lengthen the retention for good with each shutdown. Catching up when an operator sets
the same retention again would let a configuration tool that repeats `admin retention 14d --yes` delete everything after a jump.

**Cost.** After the whole cluster was off for a day, lines are kept a day longer for one retention, or at most two, and the horizon takes 4 more days to catch up.
That can be more than the eighth by which lines may otherwise outlive the retention. Disks hold no more than they would have with that day's lines.
One field in the map replaces another, and the heartbeat has one more.

**Test.** `TestClocksThatAllJumpAheadDeleteNothingEarly` and `TestAnOutageIsMadeUpFor` in `internal/cluster/control`, and `TestAStopwatchCountsOnlyTimeThatPassed` in `internal/cluster/agent`.
`TestHorizonUnderSteppedClocks` had demanded the bug, as 30 hours of horizon in a day after a jump, and now demands 24.
