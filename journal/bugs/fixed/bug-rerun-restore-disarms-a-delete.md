# A restore that was run twice lets an expired, deleted secret come back

State: fixed

**Found by** an independent tester of the [lineage](bug-predecessors-backup-brings-back-a-secret.md).

**How it showed.** Another cluster's backup was restored, and its lines arrived anew. The same restore ran 14 s later, and stored nothing. The lines expired, a secret among them was deleted, and a third restore brought it back.

**Cause.** The second run noted its own time as that of the renewal, though the shards kept the first one's. So the lineage took the lines to have outlived the delete.

**Fix.** A gateway tells the command the arrival that each expired batch really has: that of the copy which its shard holds, if there is one.
A later run may renew further batches, so an import is noted in up to four parts, each with its latest renewal.

**Not covered.** Lines of one part count as renewed together, at the latest of their times. A delete whose horizon falls among those times [keeps none of them out](bug-differing-backup-brings-back-a-secret.md).

**What failed.** The first version left the second run [printing that the lines' age counts from it](bug-second-restore-claims-a-new-age.md).

**Cost.** Up to four entries in the lineage for one backup, and one more key in a gateway's reply.

**Test.** `TestARestoreThatIsRunAgainBringsBackNoSecret`, `TestEachRestoreOfABackupKeepsItsOwnRenewal` and `TestNoBatchIsTakenToHaveBeenRenewedEarly` in `internal/cluster/backup`.

**Since then** [a delete keeps its query](../../cluster/delete-rules.md), which has replaced this fix. `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup` has replaced the tests of the lineage.
