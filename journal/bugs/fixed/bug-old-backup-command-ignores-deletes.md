# After a delete, the backup command of 0.1.0 makes backups that nothing can restore

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** The cluster was upgraded, and the machine that takes backups was not. After a delete its backups still succeeded and passed its `--check`.
Every restore of them failed, and what was written by then showed deleted lines as blank ones.

**Cause.** The gateway served a command that knows nothing of blanks, of the records of deletes, of growths or of refilled shards.

**Fix.** Such a command sends no growth step. The gateway refuses its reads once any of those things matters, and says to upgrade it.

**Cost.** Its backups then fail, until it is upgraded.

**Test.** `TestABackupCommandThatKnowsNoDeletesIsRefused` in `internal/cluster/backup`.
