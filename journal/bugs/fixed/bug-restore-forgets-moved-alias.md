# A retry is stored twice if its alias has moved since the backup

State: fixed

**Found by** an independent test of restores.

**How it showed.** An alias, a tenant and a role moved after a backup. A new cluster with the latest settings restored it, and their retries were stored in the new dataset too.

**Cause.** A restore recorded how the backup's rules differed from the cluster's, and knew nothing of its names or roles.

**Fix.** A backup carries the datasets and roles, and a restore records their difference as a change. Backups from before cluster version 5 do not have them.

**Test.** `TestARetryIsStoredOnceIfItsAliasHasMovedSinceTheBackup` in `cluster/backup`.
