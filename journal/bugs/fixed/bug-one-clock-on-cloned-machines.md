# One node's wrong clock moves "now" when all nodes claim one machine

State: fixed

**Found by** the simulation.

**How it showed.** All three nodes had one machine's name, and one's clock was stepped. A relative range was then two hours off, in a complete answer.

**Cause.** A gateway asks one node of each machine, so that node was a majority by itself.

**Fix.** When the cluster has only one machine's name, each node counts.

**Cost.** Such a cluster needs most of its nodes up before a new gateway resolves a relative range.

**Test.** `TestOneClockIsNoMajorityWhenAllNodesClaimOneMachine` in `internal/read/search`.
