# After repairs, both sides of a cut have a quorum

State: fixed

**Found by** an independent test of [the leases](../../cluster/leases.md).

**How it showed.** A gateway and five of nine nodes were cut off. After 33 s, `apply` and `token revoke` succeeded, while that gateway went by the old rules and served the token.

**Cause.** A majority was counted among the nodes that hold replicas, and repair changes those.

**Fix.** It is counted among all nodes that have not been removed.

**Cost.** Beside a missing shard, dead nodes count against a change until they are removed.

**Test.** `TestRepairGivesTheSmallerSideOfACutNoQuorum` in `model/shardmap`.
