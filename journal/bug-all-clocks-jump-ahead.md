# If every clock jumps ahead, retention deletes lines early

State: open

**Found by** a review of the guarantees.

**How it showed.** With every clock a year ahead, a retention of 14 days keeps 13 days and 18 hours a day later. It loses 6 more hours each day.

**Cause.** The horizon may move a quarter faster than real time, to make up for an outage of control. A jump of all clocks looks like such an outage.

**What a fix needs.** A controller could refuse to catch up on a jump that it has seen happen, but its successor could not tell. The lag that is owed
would have to be kept in the map, from the nodes' monotonic clocks. It has not been tried.

**Test.** `TestClocksThatAllJumpAheadDeleteNothingEarly` in `internal/cluster/control`.
