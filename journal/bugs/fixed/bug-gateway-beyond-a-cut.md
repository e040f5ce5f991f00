# After `accept-loss`, a gateway beyond a cut answers without the newer lines

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Two nodes that are only cut off, with a gateway, are given up. That gateway's answers are complete without the lines that the
operator's side has saved since. The [leases](../../cluster/leases.md) for settings did not help, since two members of every shard renew those.

**Cause.** For that side, nothing differs from one node and all of control being down. The operator's side went on without knowing whether such a gateway existed.

**Fix.** [The map lists the gateways](../../cluster/listed-gateways.md), and the shard saves nothing until each has heard of the loss, or can no longer answer in full.

**Cost.** An operator may have to remove a dead gateway, and wait a minute. One who removes a running gateway still gets the wrong answer: it looks the same as a dead one, and a cluster must be able to outlive those.

**What failed or was guessed wrong.** This was first called undecidable, having weighed only a lease from control. Answers had a hint in place of a fix.

**Test.** `TestAnAcceptedLossWaitsForAGatewayBeyondTheCut` in `internal/server/node`, `TestALossWaitsForEachGatewayThatMayKeepItsStanding` in `internal/cluster/control`,
and `TestWhenNodesAloneKeepAGatewaysStanding` in `internal/cluster/agent`.
