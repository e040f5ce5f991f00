# After control loses its data, a node that stays away can lose its ID

State: fixed

**Found by** a review of the guarantees.

**How it showed.** Control recovers from nodes whose maps are older than some node, and hears no newer one for 30 s. A new node then gets that node's
ID, and the owner exits when it returns. Its directory is kept.

**Cause.** Waiting for every node would hold up each replacement until an operator came. See [what is left](../../cluster/recovered-settings.md#what-is-left).

**Fix.** Before its first new ID after a recovery, control reserves the next 256, or as many as it has nodes. So does a controller that has never heard most of the nodes.
A node that returns with a reserved ID is asked for its map, and the merge fills the entry in.

**What was weighed.** Giving the returning node a new ID would mean opening its replicas under records that name another member.

**What is left.** An ID can [still be reused](../open/bug-second-recovery-reuses-an-id.md) if more nodes were forgotten than that, if control is recovered twice from the same old map,
or if its disks go back while most of the nodes are as old as they are. The node then exits as before, and keeps its directory.

**Cost.** About 2 KB of map for each recovery that a new node follows, and one more field.

**Test.** `TestANodeThatRecoveredControlNeverHeardOfCanReturn` in `internal/cluster/control`, and `TestMergeFillsReservedIDs` in `internal/model/shardmap`.
