# A shard stays in two zones after a zone's only node returns slow or unreliable

State: fixed

**Found by** the simulation: seed 91012679, at b19949f1.

**How it showed.** A zone's only node crashed several times, and stayed down just long enough to be replaced in another zone. When it returned, the shard stayed in two zones for 5 minutes, or for as long as its disk was slow.

**Cause.** Repair [prefers a poor node to losing a zone](bug-zone-outages-move-replicas.md), but balancing never moved anything to such a node.

**Fix.** Both go by one rule: it gets a replica if that adds a zone, and no sound node could.

**Test.** `TestASlowNodeThatReturnsGivesItsShardsTheirZoneBack` in `internal/cluster/placement`.
