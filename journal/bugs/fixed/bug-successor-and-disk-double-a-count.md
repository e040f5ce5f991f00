# A lost disk that is put back after a successor's backup was restored doubles unkeyed lines in counts

State: fixed

**Found by** a developer, by reading, while fixing [the same for the cluster's own backup](bug-restore-and-disk-double-a-count.md). It was then shown on real processes.

**How it showed.** A cluster's backup is restored into a second cluster. The first loses its disks, accepts the loss, and is mended from a backup of the second. A lost disk is then put back. A complete count of 40 unkeyed lines is 63, for good. Searches are right.
An independent tester showed the reverse: the successor's copies are lost in a second loss, the cluster's own backup is restored, and their disk is put back. For lines dated across added shards, that came with the fix named above.

**Cause.** A restore into another cluster gives each batch the home of its ID, so that cluster's backup no longer says where an unkeyed batch first lay. The disk brings the batch back on that shard, and neither copy is marked as diverted.

**What failed.** 5e301ff4 had control note a lost disk that came back after a restore, in a cluster that has another's batches. Counts then gave every earlier batch the home of its ID.
Both cases counted right on real processes, and so did about 990 counts of an independent tester. It was undone for three reasons:

- It also began when a node that had merely been down during a restore came back, with nothing lost. Counts of 300,000 unkeyed batches then took 1 to 2 s in place of 30 ms, and of 400,000, 4 of 12 were partial. Asking for an accepted loss too would have narrowed that.
- A count that came before the gateway had heard of the disk was still too high, and complete: 53 for 40.
- In 1 of 18 runs the test failed though it waited three minutes for an exact count. That was not traced.

**What is fixed.** [Every new batch's home follows from its ID](../../ingest/own-keys.md#homes), so the restore chooses the shard that the disk has it on.

**The two histories.** What remains is a batch that an earlier release placed. In one history its round robin chose the home of its ID, and in the other a different shard.
The successor's backup is the same in both, and only the lost disk knows.

**Fix.** A cluster that has accepted a loss takes new backups [only into a dataset of their own](../../cluster/restore.md), where the batches have other IDs. So the question no longer arises.

**Test.** `TestADiskThatIsPutBackAfterASuccessorsBackupDoublesNoCount` in `internal/server/node`, and `TestWhichClustersMayTakeARestore` in `internal/cluster/control`.
