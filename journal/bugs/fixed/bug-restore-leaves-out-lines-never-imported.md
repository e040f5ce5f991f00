# A restore leaves out lines that were never in the cluster, and that no delete touched

State: fixed

**Found by** an independent tester of the [lineage](bug-predecessors-backup-brings-back-a-secret.md), which caused it. No release has it.

**How it showed.** A cluster of 24 shards was backed up under load. That backup went into another, and expired there before a delete. The first cluster's next backup then came without 340 of 1,420 lines that had never been there.

**Cause.** An import was one range of arrivals. But each shard is read at its own moment, so the range has lines that the backup lacks.
So it has after a backup that resumed, one with `--since` that read a shard whole, a restore into the first cluster, or a loss in a cluster between.

**Fix.** An import has a fingerprint of its batches, in up to 32 slices of time. A restore first reads its backups, and leaves out a slice only if they have the very same batches in it.
An import passes through a cluster between by the same test.

**What failed.** The first version passed on nothing of a slice that differed. Lines that the cluster's own backup had brought back then counted as deleted, though they were live.
So a restore now notes its renewals for all that the backup's cluster had imported, seen or not.

That was too little, as an independent tester of restores showed. A predecessor's backup names none of its successors, and one by an earlier release names no cluster at all. Either brought back 100 lines, which a later restore left out.
So any restore now renews every other cluster's import that had expired, until its own lines have expired too. Going by ranges of arrivals that overlap would miss lines that had arrived anew in the cluster between.

**What was weighed.** Ending the range at the backup's start mends only the first two kinds. A write can be saved any time after its arrival, so no margin is safe.

**Cost.** An unrelated restore keeps a delete from purging an import, and the command then says to repeat the delete. A slice that differs is restored whole, [with any secret in it](bug-differing-backup-brings-back-a-secret.md). An entry of the lineage grows by up to 350 bytes.
A backup is read once more if a purged import is of its cluster, and once more if it carries imports. Neither was timed.

**Test.** `TestAnotherClustersBackupMayBringAnExpiredImportBack` in `internal/model/shardmap`. `TestLinesThatWereLiveAtADeleteComeFromASuccessorsBackup`, `TestLinesThatWereLiveAtADeleteComeFromAPredecessorsBackup`, `TestADeleteKeepsOutNoLineThatABackupLacked`, `TestOnlyBatchesThatWereImportedAreLeftOut`, `TestAnImportIsRecognizedInParts` and `TestAClusterBetweenPassesOnNoBatchThatItLost` in `internal/cluster/backup`.

**Since then** [a delete keeps its query](../../cluster/delete-rules.md), which has replaced this fix. `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup` has replaced the tests of the lineage.
