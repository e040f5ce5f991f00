# Lines that are restored back from another cluster are counted twice

State: fixed

**Found by** an independent tester of the operator's tools, before the fault was released.

**How it showed.** Cluster A was restored into B, and B's backup into A. A search gave 310 lines, and a complete count over 500.

**Cause.** In another cluster, a batch goes to the shard that its ID picks. A batch that was sent without a key lies wherever the gateway first put it.
So A got a second copy on another shard, and counts drop only the copies that are marked as diverted.

**Fix.** For each page, the gateway asks every shard which of its batches it holds, and writes those to their holder.

**What was weighed.** Asking only for another cluster's backup would miss the reverse order: B's copy restored into A after a loss, and then A's own older backup.
A list of ancestors in the manifest would miss what the first release has already restored.

**What failed.** The first fix asked a shard's members in turn. A tester of it made one node silent, and every page waited 8 s for that node. All are now asked at once.

**Cost.** A restore sends each page's IDs to every replica, so it needs every shard available, and its traffic grows with their number.
Two restores that run at the same moment needed [a fix of their own](bug-two-restores-at-once.md).

**Test.** `TestLinesThatComeBackThroughAnotherClusterAreStoredOnce` in `internal/cluster/backup`.
