# The backup of an earlier cluster brings back an expired secret that was deleted

State: fixed

**Found by** an independent tester of backups.

**How it showed.** A cluster was rebuilt from a backup. A secret in those lines expired, and was deleted. The same backup, restored again, brought it back.

**Cause.** A delete's [horizon](bug-restore-brings-back-expired-secret.md) holds only for backups of the same cluster, though lines keep their arrivals from one to another.

**What failed.** A fix applied the latest horizon that the cluster or any of the backups knew to all of them. An independent tester of it interrupted a restore into a cluster with a retention, and ran it again.
It restored 0 of 1,000 lines, and said that they had expired before a delete. The first run had adopted a delete's record, which took the new cluster's own horizon.
Leaving out saved lines is worse, so the fix was undone. `TestARestoreThatIsRunAgainLeavesOutNoLine` has that case.

**Fix.** The map has a *lineage*. When the restore of another cluster's backup has finished, it notes [which batches](bug-restore-leaves-out-lines-never-imported.md) came in, and the horizon before which they arrived anew.
A later delete's horizon then holds for just those lines. Backups carry the lineage, so it reaches a third cluster too.
A record that a restore adopts [takes no horizon](bug-adopted-delete-takes-a-horizon.md).

**What was weighed.** With that last change alone, one horizon for every backup would still leave out lines that had never been in the cluster, or that a restore had renewed.
An import is noted only at its end for the same reason. So a restore that was never finished keeps nothing out, and neither does one by an earlier release.

**Cost.** Two more fields in the map, and one more key in the manifest. Members of the release before ignore them. A restore through a new gateway needs control to be upgraded first, and says so.

**Test.** `TestAPredecessorsBackupBringsBackNoExpiredSecret`, `TestADeleteKeepsNoOtherClustersLinesOut` and `TestADeleteInACopyHoldsForItsHeirsAndNotForTheOriginal` in `internal/cluster/backup`.
`TestADeletePurgesOnlyTheImportsThatHadExpiredHere` in `internal/model/shardmap`.

**Since then** [a delete keeps its query](../../cluster/delete-rules.md), which has replaced this fix. `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup` has replaced the tests of the lineage.
