# `restore` says that it restored lines, and restores none

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** After a mistaken retention had been turned off, `restore` printed "Restored 100 lines", and a search found none.

**Cause.** It skipped batches from before the horizon, and still counted them.

**Fix.** Expired batches get a new arrival, and replace any expired copy. See [an expired copy makes way](../../replaced/expired-copies.md).

**Cost.** Such lines are kept for a whole retention again.

**Test.** `TestRestoreUndoesAMistakenRetention`, `TestRestoreReplacesExpiredCopies` in `internal/cluster/backup`.

**Since then,** a restore has come to [need an empty target](../../cluster/restore.md), and the test is `TestRestoreUndoesAMistakenRetention`.
