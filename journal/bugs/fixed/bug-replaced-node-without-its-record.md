# A replaced node with a damaged log deletes the last copy of lost lines

State: fixed

**Found by** an independent tester of [the fix for nodes that return after a loss](bug-released-replica-deletes-last-copy.md), by reading.

**How it showed.** In a test, not on real processes. A node was replaced, the shard's loss was accepted, and the node returned with sound segments and no log. It was free to delete them.

**Cause.** A replica tells that it has missed a loss from the epoch in its record, which is in the log. With no record it passed for a new disk.

**Fix.** A replica that has batches and no record, and is not a member, takes itself to have missed any loss that its shard has had. The members copy it before it is released.

**Cost.** Such a node is also copied needlessly, once, if the loss or a restore came before it was replaced.

**Test.** `TestAReleasedReplicaWithoutItsRecordGivesBackWhatTheShardHasLost` in `internal/replication/replica`.
