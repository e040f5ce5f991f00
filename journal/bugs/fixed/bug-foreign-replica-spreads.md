# A misplaced shard folder spreads foreign lines to all three copies

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** A node started with another cluster's `shards/`, or with two folders swapped.

**Cause.** A node trusted whatever lay under `shards/N`.

**Fix.** Each folder has a label that names its cluster, node and shard. A wrong one is moved back or set aside, and never deleted. See
[who is answering](../../cluster/identity.md#folders).

**Cost.** One more file in each folder. At the first start after the upgrade, folders have no label yet, and are judged by weaker evidence.

**Test.** `TestAnotherClustersFoldersAreSetAside`, `TestSwappedFoldersAreMovedBack` in `internal/server/node`.
