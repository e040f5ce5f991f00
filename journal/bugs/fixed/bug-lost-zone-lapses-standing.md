# Losing a zone with half of the nodes and the controller makes searches partial

State: fixed

**Found by** an independent test of [the list of gateways](../../cluster/listed-gateways.md).

**How it showed.** Searches were partial for 3 s, though every shard had two good replicas.

**Cause.** A gateway needed most of the nodes to renew its standing, and the election outlasted that lease.

**Fix.** Half of the nodes will do, and any quorum for 15 s. An accepted loss outwaits those 15 s beside a silent gateway.

**Test.** `TestWhenNodesAloneKeepAGatewaysStanding` in `internal/cluster/agent`.
