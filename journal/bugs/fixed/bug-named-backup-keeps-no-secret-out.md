# A secret that a restore leaves out of one backup comes back from the next in the same command

State: fixed

**Found by** an independent tester of the operator's tools, as a case of [a bug that is still open](bug-differing-backup-brings-back-a-secret.md).

**How it showed.** Another cluster's full backup is restored, its lines expire, and a secret among them is deleted. That backup is restored again, with an overlapping `--since` backup. 12 to 26 secret lines came back.

**Cause.** Each backup was judged alone, by the sum of each slice of its time, and `--since` cuts a slice.

**Fix.** Where one backup agrees with the import and another of that cluster differs, the command reads the first one's batches in that slice. It leaves out of the others those with the same ID and arrival, and restores the rest.

**What was weighed.** The same could be done for other clusters' backups. But then a delete in a copy could keep lines out of the original.

**Cost.** In that case only, the command reads the agreeing backup once more, and holds the IDs of those slices in memory.

**Test.** `TestAnImportedBackupKeepsItsSecretsOutOfAnotherInTheSameCommand` and `TestTheImportedBackupVouchesForTheBatchesOfAnother` in `internal/cluster/backup`.

**Since then** [a delete keeps its query](../../cluster/delete-rules.md), which has replaced this fix. `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup` has replaced the tests of the lineage.
