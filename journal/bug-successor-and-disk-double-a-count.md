# A lost disk that is put back after a successor's backup was restored doubles unkeyed lines in counts

State: open

**Found by** a developer, by reading, while fixing [the same for the cluster's own backup](bug-restore-and-disk-double-a-count.md). It was then shown on real processes.

**How it shows.** A cluster's backup is restored into a second cluster. The first loses its disks, accepts the loss, and is mended from a backup of the second. A lost disk is then put back. A complete count of 40 unkeyed lines is 63, for good. Searches are right.
An independent tester showed the reverse: the successor's copies are lost in a second loss, the cluster's own backup is restored, and their disk is put back. For lines dated across added shards, that came with the fix named above.

**Cause.** A restore into another cluster gives each batch the home of its ID, so that cluster's backup no longer says where an unkeyed batch first lay. The disk brings the batch back on that shard, and neither copy is marked as diverted.

**What was weighed.** Nothing was built.

- The restore cannot choose the right shard, since only the lost disk knows it.
- Counts could give every batch from before the loss the home of its ID. Most of the shard's unkeyed batches would then be counted apart, which makes large counts partial, and the copies of a diverted batch could disagree on their home.
- A gateway could draw an unkeyed batch's ID until that gives its shard. That helps no stored batch, and none after shards are added.

Putting the disk back before the restore avoids it.

**Test.** `TestADiskThatIsPutBackAfterASuccessorsBackupDoublesNoCount` in `internal/server/node`.
