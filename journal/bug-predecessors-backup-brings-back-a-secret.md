# The backup of an earlier cluster brings back an expired secret that was deleted

State: fixed

**Found by** an independent tester of backups.

**How it showed.** A cluster was rebuilt from a backup. A secret in those lines expired, and was deleted. The same backup, restored again, brought it back.

**Cause.** A delete's [horizon](bug-restore-brings-back-expired-secret.md) held only for backups of the same cluster, though lines keep their arrivals from one to another.

**Fix.** The latest horizon that the cluster or any of the backups knows holds for all of them. [One case is left](bug-second-restore-forgets-a-delete.md).

**Cost.** An unrelated cluster's lines from before that horizon are left out too. The restore says how many, and `--with-expired` brings them.

**Test.** `TestAPredecessorsBackupBringsBackNoExpiredSecret` in `internal/cluster/backup`.
