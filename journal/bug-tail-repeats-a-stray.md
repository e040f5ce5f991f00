# A tail shows a line again, when a growth that a loss had missed comes back

State: open

**Found by** the author of the fix for [counts in the same case](bug-missed-growth-counts-retries-twice.md).

**How it shows.** A loss is accepted on a recovered map that missed a growth. A tail shows some keyed requests. The other nodes return, the requests are sent again, and the same tail shows most of them again, with no gap: 53 lines of 30.

**Cause.** The tail took each first copy for its shard's own, so its cursor keeps no note of it for another shard. The retry is an ordinary batch at its new home.

**Left to try.** A tail could apply the counts' rule to each batch, and ask the old home whether it had that batch by the cursor's position. It was not built.

**Test.** `TestATailShowsNoStrayAgain` in `internal/server/node`.
