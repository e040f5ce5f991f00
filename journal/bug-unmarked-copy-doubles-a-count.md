# A restored copy that counts do not look for doubles unkeyed lines

State: open

**Found by** an independent tester of [one fix](bug-restore-and-disk-double-a-count.md), who showed it on real processes.

**How it shows.** A complete count is too high. Searches are right.
Unkeyed lines that are dated ahead are lost, and shards are added. An earlier release and this one both restore them, and the first copy is out of sight: on a lost disk that is put back later, or in a stalled gateway's write. 200 lines counted as 282, for good. The same follows an earlier release's restore alone, once the first lost disk is back.

**Cause.** A batch lies on two shards, and neither copy is marked as diverted.

**What failed.** Having counts go by IDs alone [was built for another cluster's backup](bug-successor-and-disk-double-a-count.md), and undone. Nothing was built for this case. The map would have to record which release restored.

Upgrade every member before a restore, and put lost disks back first.

**Test.** `TestARestoredBatchAndAnEarlierReleasesCopyAgreeOnTheirHome` in `internal/cluster/backup`.
