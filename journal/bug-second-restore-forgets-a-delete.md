# A second restore into a new cluster brings back an expired secret that was deleted

State: open

**Found by** an independent tester of backups.

**How it shows.** A secret expires, and is deleted. A later backup goes into a new cluster, and an older one follows by another command. The secret is back. One command for both leaves it out.

**Cause.** The new cluster does not keep a backup's `deleted_before`. As a delete's horizon, that would remove the cluster's own older lines.

**Left to try.** A setting in the map that only restores read, and that its backups pass on. It was not built.

**Test.** `TestASecondRestoreBringsBackNoExpiredSecret` in `internal/cluster/backup`.
