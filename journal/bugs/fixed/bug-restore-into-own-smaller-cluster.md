# A backup cannot be restored into its own cluster, if that has gone back to fewer shards

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Every member was put back to a copy from before a growth. The restore of a later backup failed, and said that the cluster was adding shards.

**Cause.** In its own cluster a batch went back to its old shard, even one that did not exist.

**Fix.** A backup with more shards than its cluster is placed as another cluster's is.

**Cost.** None.

**Test.** `TestABackupFitsItsOwnClusterFromBeforeAGrowth` in `internal/cluster/backup`.
