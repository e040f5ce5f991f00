# One paused node makes a shard missing, in a planned move or on a small cluster

State: fixed

**Found by** the simulation.

**How it showed.** A pause that began during a move left the shard missing until it ended. On a small cluster, one stalled node was taken for
overload, and was not raced.

**Cause.** A move passed through a pair, which needs both members. A silent node that served most of the shards looked like all shards being slow.

**Fix.** [A move is a swap](../../cluster/swap.md), with three members throughout. [A search that waits on only a few nodes](../../searching/slow-groups.md#limits-of-the-rule)
always counts as stuck.

**What failed or was guessed wrong.** The first swap still let one pause through, in 1 of 54 aimed histories.

**Cost.** A swap cannot be undone.

**Test.** `TestServiceGoesOnThroughAMove` in `internal/replication/replica`; `TestASilentNodeWithMostShardsIsLeftJustAfterOverload` in
`internal/read/scatter`; `TestSeeds` in `internal/testing/sim`.
