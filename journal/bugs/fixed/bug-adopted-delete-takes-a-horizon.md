# A delete that a restore brings removes the cluster's expired lines, and keeps them out of later restores

State: fixed

**Found by** a developer, while fixing [the restore of an earlier cluster's backup](bug-predecessors-backup-brings-back-a-secret.md).

**How it showed.** A cluster's lines expired, and nobody had deleted any. Another cluster's backup, which had a delete, was restored into it. The restore of its own backup then left out every line, as "expired before a delete".

**Cause.** A restore committed a backup's record as if an operator had just made that delete, so it took the cluster's horizon.

**Fix.** Control has an operation of its own for such a record, which lists it with no horizon.

**Cost.** One more operation between gateways and control.

**Test.** `TestABackupsDeleteKeepsNoExpiredLineOut` in `internal/cluster/backup`.
