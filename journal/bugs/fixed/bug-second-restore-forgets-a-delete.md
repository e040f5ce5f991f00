# A second restore into a new cluster brings back an expired secret that was deleted

State: fixed

**Found by** an independent tester of backups.

**How it showed.** A secret expires, and is deleted. A later backup goes into a new cluster, and an older one follows by another command. The secret is back. One command for both leaves it out.

**Cause.** The new cluster did not keep a backup's `deleted_before`. As a delete's horizon, that would remove the cluster's own older lines.

**Fix.** Before it writes a line, a restore notes that horizon in the map's [lineage](bug-predecessors-backup-brings-back-a-secret.md), under the ID of the backup's cluster.
Only restores read it, and backups pass it on. An older backup that is restored *first* still brings its lines, since nothing there knows of the delete yet.

**Cost.** That of the lineage.

**Test.** `TestASecondRestoreBringsBackNoExpiredSecret` in `internal/cluster/backup`.

**Since then** [a delete keeps its query](../../cluster/delete-rules.md), which has replaced this fix. `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup` has replaced the tests of the lineage.
