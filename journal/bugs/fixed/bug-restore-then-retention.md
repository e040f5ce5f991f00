# Setting a retention deletes restored lines without asking

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** After a restore into a new cluster, a retention shorter than the backup's age deleted the lines at once, with no `--yes`.

**Cause.** The command asked only if the horizon was later than the cluster's creation. Restored lines keep an earlier arrival.

**Fix.** Every new or shorter retention asks, and counts the lines that would go. See [arrival](../../ingest/arrival.md).

**Cost.** Scripts that set a retention need `--yes`.

**Test.** `TestRetentionAsksBeforeDeletingRestoredLines` in `internal/cluster/backup`.
