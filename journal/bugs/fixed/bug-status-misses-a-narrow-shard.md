# `status` does not tell of a shard that has left a zone out

State: fixed

**Found by** a tester's lead, which was then shown on real processes.

**How it showed.** Of nine nodes in three zones, two of one zone died and were replaced. One shard then had two replicas in one zone for good, and `status` had no warning.

**Cause.** It reasoned from the sizes of the zones, with the nodes that are down, and only for three zones or more. It never looked at where the replicas are.

**Fix.** It warns of each shard whose replicas span fewer zones than they could among those with a node up. Placement is as it was.
The shard is still called healthy, which means three good replicas, since `status --wait` would otherwise never end with [a small zone](../open/bug-small-zone-is-left-out.md).

**Cost.** The warning also shows after a zone returns, until the replicas have moved back.

**Test.** `TestStatusNamesAShardThatLeavesOutAZone` in `internal/cluster/diagnose`.
