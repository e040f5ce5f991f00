# Backups with a hole between them pass `--check`

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** A full backup and a later `--since` one that did not reach back to it were checked and restored with no word.

**Cause.** Each backup was checked alone.

**Fix.** `restore` and `restore --check` compare the times that the backups cover, and refuse a gap. See [arrival](../../ingest/arrival.md#gaps-between-backups).

**Cost.** Restoring across a gap needs `--allow-gaps`.

**Test.** `TestAGapBetweenBackupsIsRefused`, `TestCover` in `internal/cluster/backup`.
