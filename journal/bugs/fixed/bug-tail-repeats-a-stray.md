# A tail shows a line again, when a growth that a loss had missed comes back

State: fixed

**Found by** the author of the fix for [counts in the same case](bug-missed-growth-counts-retries-twice.md).

**How it showed.** A loss is accepted on a recovered map that missed a growth. A tail shows some keyed requests. The other nodes return, the requests are sent again, and the same tail shows most of them again, with no gap: 53 lines of 30.

**Cause.** The tail took each first copy for its shard's own, so its cursor keeps no note of it for another shard. The retry is an ordinary batch at its new home.

**Fix.** Once the map says that there may be strays, a tail works out every home that a batch could have been given, and looks for it under each: in the cursor's lists, and by [an inquiry](../open/bug-busy-tail-skips-late-lines.md) if it may have been forgotten. The cursor's format is unchanged.

**What failed or was guessed wrong.** The plan was to apply the counts' rule to each batch. By reading, that is not enough twice over. It goes by a batch's own times, so it passes over a retry that is dated ahead and comes after the fence. And it ends once the strays have expired, which a cursor can outlive.

**Cost.** None on a cluster that never had strays. On one that did, a late line from those times can take an inquiry, and gets a gap if its other home has no replica left to ask.

**Test.** `TestATailShowsNoStrayAgain` in `internal/server/node`, on real processes. `TestABatchWithTwoHomesIsShownOnce` and `TestStraysPutNoLaterBatchInDoubt` in `internal/read/explore`.
