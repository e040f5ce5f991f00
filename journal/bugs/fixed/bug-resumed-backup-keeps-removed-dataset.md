# A resumed backup kept part of a removed dataset

State: fixed

**Found by** an independent test of backups.

**How it showed.** A dataset was removed while a backup was interrupted. The finished backup had the lines of the shards that had been read before.

**Cause.** Only the number of deletes was compared.

**Fix.** The [removals](bug-chain-revives-removed-dataset.md) are compared too. They are also read again at the end, so one that comes during a run applies when it is restored.

**Test.** `TestAResumedBackupLacksTheLinesOfADatasetThatWasRemovedMeanwhile`.
