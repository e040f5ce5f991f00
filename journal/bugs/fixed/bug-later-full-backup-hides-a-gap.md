# A later full backup hides a gap whose lines had expired

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A chain of backups is longer than the retention, and lacks one incremental. With the next full backup named too, `restore --check` and `restore` exited 0 with no notice, though that day's lines were in none of them.

**Cause.** The search for gaps took the backups in order of `--since`, so a full one came first, and stood for all time before it. Only the notice about the retention allowed for its horizon, and that left gaps to the other.

**Fix.** Both take the backups in order of the time from which each has its lines: its `--since` or its horizon, whichever is later.

**Cost.** Such a chain now needs `--allow-gaps`.

**Test.** `TestALaterBackupFillsAGapOnlyIfItsLinesHadNotExpired` in `internal/cluster/backup`.
