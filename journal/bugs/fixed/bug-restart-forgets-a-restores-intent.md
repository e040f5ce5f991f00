# Two restores at once can store a batch twice if nodes restart while a gateway is stalled

State: fixed

**Found by** the author of the fix for [two restores at once](bug-two-restores-at-once.md).

**How it showed.** Backups of two clusters have the same unkeyed lines, and are restored at once. One gateway stalls with a write on its way, and loses its claim. Meanwhile the members that had its intent restart or are replaced.
The other restore then writes the batch to another shard, and the late write lands too, so a complete count can have those lines twice. It was shown with stand-ins for the nodes, and not on real processes.

**Cause.** Two restores could choose different shards for one batch, and what kept them apart was only in memory.

**Fix.** Every new batch's home follows from its ID, so restores agree. A cluster that may have older batches has [a lock in its map](../../cluster/restore-lock.md), which lasts until the restore has finished. Claims and intents are gone.

**Test.** `TestAnOlderClusterNeverHasWritesOfTwoClustersBackupsOnTheirWay` in `internal/model/shardmap`, and `TestTwoRestoresAtOnceStoreNoLineTwice` in `internal/cluster/backup`.

**Since then,** a restore has come to [need an empty target](../../cluster/restore.md), and the test is `TestTwoRestoresAtOnceStoreNoLineTwice`.
