# The backup of an earlier cluster brings back an expired secret that was deleted

State: open

**Found by** an independent tester of backups.

**How it showed.** A cluster was rebuilt from a backup. A secret in those lines expired, and was deleted. The same backup, restored again, brought it back.

**Cause.** A delete's [horizon](bug-restore-brings-back-expired-secret.md) holds only for backups of the same cluster, though lines keep their arrivals from one to another.

**What failed.** A fix applied the latest horizon that the cluster or any of the backups knew to all of them. An independent tester of it interrupted a restore into a cluster with a retention, and ran it again.
It restored 0 of 1,000 lines, and said that they had expired before a delete. The first run had adopted a delete's record, which took the new cluster's own horizon.
Leaving out saved lines is worse, so the fix was undone. `TestARestoreThatIsRunAgainLeavesOutNoLine` has that case.

**Left to try.** Give a record that a restore adopts no horizon, or its backup's, and then apply the horizon to every backup again. That may also mend [a second restore](bug-second-restore-forgets-a-delete.md).

**Test.** `TestAPredecessorsBackupBringsBackNoExpiredSecret` in `internal/cluster/backup`.
