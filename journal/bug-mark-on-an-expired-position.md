# A restored virtual machine goes unnoticed once the batch in the marked position has expired

State: open

**Found by** the author of [the log's tags](bug-revert-outruns-its-mark.md).

**How it shows.** A node is put back with its memory, and fills the position of a gateway's mark with a batch that had arrived earlier than the lost one. That batch expires, and the node takes over 4,096 more before the mark comes.
The mark then passes, and a search is complete without the lost batch while its other holder is away. It lasts until that holder returns or the lost batch expires too.

**Cause.** The tag expires with its batch, and a mark that cannot be compared passes. The run has not ended, so nobody looks for the saved batch that the mark names.

**What was tried.** When the position has left a sound log, the replica looks there for the batch that the mark names, and lacks the mark if that has gone before its time.
With the horizon that a mark carries, the test still failed: that horizon ends at half the retention, or at once if the retention is newer than the batch.
With the arrival of the confirmed copies added to the mark, in 8 bytes, it passed. A peer's mark names no batch, and still went unnoticed.

That build is not merged. It passed 3,000 plain seeds and 3,000 with `-retention`, but one of 3,000 with `-rollbacks` failed.
That seed, 77500001185, fails in the same way without the change: a replica passes a barrier without a saved batch. It is [another bug](bug-old-disks-revive-an-epoch.md).

**Left to try.** Merge that build once the seed is explained. Or have every mark carry the arrival of the batch in its position, so that a position which expired too early counts as lacking.

**Test.** `TestRevertedMemoryWhoseMarkedPositionHasExpiredGivesNoWrongAnswer` in `internal/replication/replica`.
