# A busy tail leaves out late lines that were diverted

State: open

**Found by** a review of [the fix for diverted lines](bug-tail-skips-diverted.md).

**How it showed.** A tail has shown over 1,024 batches of a shard. That shard goes down, and lines as old as those that the tail has forgotten are
diverted. The tail announces a gap, and a search finds them.

**Cause.** A cursor is bounded, so it cannot tell those lines from a retry of some that it has shown.

**What a fix needs.** The tail would have to hold them back until their home can say whether it has them. That has not been tried.

**Test.** `TestABusyTailShowsALateDivertedLine` in `internal/read/explore`.
