# A tail skips a line with no gap on its shard

State: fixed

**Found by** an independent tester of tails, once, under load and faults. That record is gone. A later run of a recorder of clients' requests under faults showed
a skip of the same kind, which is the one described here. Whether the two had one cause cannot be known.

**How it showed.** A tail began while shard 5 was down. A request went to that shard's last replica, and was then diverted to shard 3, which the tail was following.
When shard 5 came back, the tail announced a late start for it. It never showed the line, which searches gave as shard 3's, and announced no gap for shard 3.
With two of a shard's nodes paused as a tail began, three of four runs lost half of 40 lines this way. With the fix, none of four lost any.

**Cause.** A tail that jumps to the end of a log lists the last batches there as shown, so that the shard's other replicas do not send them. The copy on the other
shard was then taken for a repeat, and dropped. The same could follow a jump by a tail that is too far behind, on a home or on a stand-in.

**Fix.** A batch that is jumped over is listed under the shard where that happened, with a tag that only this shard's replicas go by. A copy on another shard is shown.

**What else was checked.** No other path was found by reading how a cursor moves: marks and peers' cursors, restarts, matches that are paused or parked, batches
sent in parts, and checkpoints in mid-round. `TestEachBatchIsShownOrAnnounced`, which accounts for every batch, passed 1,300 fresh seeds, and `TestTailAcrossReplicas` 1,000.
Neither has a late start.

**Cost.** None.

**Test.** `TestAJumpOnOneShardHidesNoLineOfAnother` in `internal/read/explore/forget_test.go`.
