# A restored cluster takes over its backups' deletes, but not their removals

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Cluster A took a backup, removed a dataset, added it again and took another. B was restored from both. A restore of A's first
backup with one of B's brought the removed lines back.

**Cause.** A restore stored none of its backups' removals, so B's backups had none.

**Fix.** The settings' `past_removals` keep each with the cluster that made it, and backups hand them on. They apply only to that cluster's backups.

**What was rejected.** Adding them to the new cluster's own removals, which could take its own lines: a removal's horizon lies ahead.

**Cost.** A new kind of setting, from cluster version 5. A cluster that was restored before that has none.

**Test.** `TestARestoredClustersBackupsKnowTheRemovalsOfTheOldOne` in `internal/cluster/backup/removals_test.go`.
