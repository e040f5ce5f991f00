# If most nodes' clocks are wrong, "the last 30 minutes" are other minutes

State: undecidable

**Found by** a review of the guarantees.

**How it showed.** With the nodes' clocks two days ahead, a search of the last 30 minutes is complete without a line of a minute ago. The summary
gives the range that was searched.

**Cause.** A gateway takes "now" from the majority of the nodes.

**The two histories.** This looks exactly like right nodes and a gateway that is two days behind, whose clock must not move the range. If all
clocks are wrong, nothing differs at all. Absolute times are not affected.

**Safe behaviour.** The asker has a clock too, which this file first overlooked. The terminal and the page warn, with the range that was searched, if the cluster counted from over a minute off it.
They cannot tell which clock is wrong, so they change neither the range nor the verdict.

**Test.** `TestTheSummaryShowsTheRangeThatWrongClocksChose` in `internal/read/search`, and `TestAWrongClusterClockIsMentioned` in `internal/display/term`.
