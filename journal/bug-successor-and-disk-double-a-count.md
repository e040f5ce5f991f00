# A lost disk that is put back after a successor's backup was restored doubles unkeyed lines in counts

State: fixed

**Found by** a developer, by reading, while fixing [the same for the cluster's own backup](bug-restore-and-disk-double-a-count.md). It was then shown on real processes.

**How it showed.** A cluster's backup is restored into a second cluster. The first loses its disks, accepts the loss, and is mended from a backup of the second. A lost disk is then put back. A complete count of 40 unkeyed lines is 63, for good. Searches are right.
An independent tester showed the reverse: the successor's copies are lost in a second loss, the cluster's own backup is restored, and their disk is put back. For lines dated across added shards, that came with the fix named above.

**Cause.** A restore into another cluster gives each batch the home of its ID, so that cluster's backup no longer says where an unkeyed batch first lay. The disk brings the batch back on that shard, and neither copy is marked as diverted.

**Fix.** Control records the time of the restore when a lost disk comes back after it, if the cluster has another's batches. Counts then give every batch from before that time the home of its ID, and take a copy elsewhere for a diverted one.
The map has no new field. Each reply says that it has followed the rule, and one that does not is refused. Both cases now count right on real processes.
[Rarer histories](bug-unmarked-copy-doubles-a-count.md) are still open.

**What was weighed.** The restore cannot choose the right shard, since only the lost disk knows it. A gateway could draw an unkeyed batch's ID until that gives its shard, but that helps no stored batch, and none after shards are added.

**Cost.** In such a cluster most unkeyed batches from before the restore are counted apart, until they expire. Keyed ones cost nothing. On three shards and a busy machine, counts of 40,000 such batches took 0.2 to 1.1 s, and of 300,000 took 1.9 to 14 s. All were complete and exact.
More were not tried: by reading, they make a count partial, or refused as too large. Counts there can also be partial while a node is of an earlier release.

**Test.** `TestADiskThatIsPutBackAfterASuccessorsBackupDoublesNoCount` in `internal/server/node`, on real processes, `TestScatteredBatchesAreCountedOnceOrTheCountIsPartial` in `internal/read/search`, and `TestOnlyADiskThatFollowsARestoreScattersBatches` in `internal/model/shardmap`.
