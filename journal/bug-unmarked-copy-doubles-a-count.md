# A restored copy that counts do not look for doubles unkeyed lines

State: open

**Found by** an independent tester of [one fix](bug-restore-and-disk-double-a-count.md), who showed the first way on real processes, and by a developer who read [another](bug-successor-and-disk-double-a-count.md).

**How it shows.** A complete count is too high. Searches are right.

- Unkeyed lines that are dated ahead are lost, and shards are added. An earlier release and this one both restore them, and the first copy is out of sight: on a lost disk that is put back later, or in a stalled gateway's write. 200 lines counted as 282, for good. The same follows an earlier release's restore alone, once the first lost disk is back.
- Another cluster's backup mends a loss, the same shard is lost again, and the first disk is put back with no restore in between. This also lasts.
- Another cluster's backup mends a loss, and the disk is put back. Counts can be too high until gateways have the map that records this, or through a gateway of an earlier release. It lasts if control is of one.

**Cause.** A batch lies on two shards, and neither copy is marked as diverted. Counts look for such copies only once control has seen a lost disk, on a shard whose latest doubt is a restore, in a cluster that has another's batches.

**Left to try.** Looking for them after every loss would end all three. That was not built, since every cluster that has put a disk back would then pay [that fix's cost](bug-successor-and-disk-double-a-count.md).
To choose better, the map must record which release restored, and the order of restores and losses across acknowledgements.

Upgrade every member before a restore, and put lost disks back first.

**Test.** `TestARestoredBatchAndAnEarlierReleasesCopyAgreeOnTheirHome` in `internal/cluster/backup`, and `TestADiskThatIsPutBackAfterASecondLossScattersBatches` in `internal/model/shardmap`.
