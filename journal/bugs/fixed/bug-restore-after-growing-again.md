# A restore into a cluster that went back and grew again makes counts too high

State: fixed

**Found by** an independent tester of backups.

**How it showed.** Every member went back to a copy from before a growth. The operator added the shards again, and restored the later backup. After keyed retries, a complete count had 320 of 200 lines.

**Cause.** The numbers of shards were [equal](bug-restore-into-own-smaller-cluster.md), so batches went back to their old shards. The second growth gave their times other homes.

**Fix.** A backup that began before a growth, and yet has its shards, is from a growth that the cluster has lost. Its batches go where a retry would. This rests on the nodes' clocks not having gone back in between.

**What was weighed.** Moving every batch that lies beyond its time's homes would also move unkeyed ones in a sound cluster, away from a given-up node's copy.

**Test.** `TestABackupFitsItsOwnClusterThatHasMadeAGrowthAgain` in `internal/cluster/backup`.

**Since then,** a restore has come to [need an empty target](../../cluster/restore.md), and the test is `TestEveryRestoreAgreesOnTheHomeOfABatch`.
