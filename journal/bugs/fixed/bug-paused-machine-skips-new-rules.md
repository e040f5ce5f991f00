# A paused machine stores text that a new rule masks

State: fixed

**Found by** an independent test of datasets and rules.

**How it showed.** A gateway and a node were paused together while a mask and a route were applied. Requests that were sent afterwards left a card's number on that node's disk, and lines in `default`.

**Cause.** Only the nodes checked the gateway's rules, and one was as stale as it was. Its copy then passed for a first try.

**Fix.** [A lease](../../cluster/leases.md) vouches for the rules before they run. That replaces the question that a gateway put to two nodes when its rules dropped a whole request.

**Cost.** See that decision.

**Test.** `TestAGatewayNeverVouchesForAMapWithoutAConfirmedChange` in `cluster/agent`, and `TestAnyTwoQuorumsShareANode` in `model/shardmap`.
