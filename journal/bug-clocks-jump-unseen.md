# If every clock jumps ahead while control is down, retention deletes lines early

State: open

**Found by** the fix for [a jump that a controller sees](bug-all-clocks-jump-ahead.md).

**How it showed.** A controller that starts with every clock a year ahead keeps 6 fewer hours of lines each day.

**Cause.** It takes the year for an outage, and makes up for it.

**What a fix needs.** If every machine restarted, nothing tells the two apart: a cluster that was off for a year has the same disks and clocks.
If nodes ran throughout, each could report the jump against its own monotonic clock. That has not been built.

**Test.** `TestClocksThatAllJumpAheadDeleteNothingEarly` in `internal/cluster/control`.
