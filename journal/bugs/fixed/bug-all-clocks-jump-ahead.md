# If every clock jumps ahead, retention deletes lines early

State: fixed

**Found by** a review of the guarantees.

**How it showed.** With every clock a year ahead, a retention of 14 days kept 13 days and 18 hours a day later. It lost 6 more hours each day.

**Cause.** The horizon may move a quarter faster than real time, to make up for an outage of control. A jump of all clocks looked like such an outage.

**Fix.** The controller compares the agreed time with its own monotonic clock. On a jump of over 10 s it records in the map what the time would have been,
and it and its successors hold the horizon to real time until it has passed that. The fix for [a jump that no controller sees](bug-clocks-jump-unseen.md) has replaced this, and its cost.

**What was weighed.** Never going faster than real time needs no record, but then every outage and every election lengthens the retention for good.

**Cost.** The map has one more field. A controller that was suspended takes that for a jump, and makes up for no outage during one retention.

**Test.** `TestClocksThatAllJumpAheadDeleteNothingEarly` and `TestLinesFromBeforeAJumpGoOnTime` in `internal/cluster/control`.
