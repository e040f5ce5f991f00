# If most nodes' clocks are wrong, "the last 30 minutes" are other minutes

State: cannot be fixed

**Found by** a review of the guarantees.

**How it showed.** With the nodes' clocks two days ahead, a search of the last 30 minutes is complete without a line of a minute ago. The summary
gives the range that was searched.

**Cause.** A gateway takes "now" from the majority of the nodes.

**Why no fix is possible.** This looks exactly like right nodes and a gateway that is two days behind, whose clock must not move the range. If all
clocks are wrong, nothing differs at all. Absolute times are not affected.

**Test.** `TestARelativeRangeIsRightWhenMostClocksAreWrong` in `internal/read/search`.
