# A tenant's retry is stored twice after an old backup is restored

State: fixed

**Found by** an independent test of [separate keys for tenants](bug-second-tenant-is-taken-for-retry.md), which brought this bug.

**How it shows.** A cluster from before version 4 takes a request with a key and `X-Scope-OrgID`, and is backed up. A new cluster restores that. The request is sent again, and its lines are stored twice. With no tenant they are stored once.

**Cause.** From version 4, IDs cover the tenant. A gateway looks for the earlier IDs only if the history has a `SharedKeys` change. An upgrade records one, and a restore (`settings.Set.WithRetriesOf`) does not.

**Fix.** A manifest has its cluster's version, and an older one's format implies it. A restore and a recovery from the archive record the same changes as an upgrade from that version (`shardmap.WithUpgrade`).

**Cost.** After such a restore, a tenant's older lines take a question, as after an upgrade.

**Test.** `TestATenantsRetryIsStoredOnceAfterAnOldBackupIsRestored` in `cluster/backup`.
