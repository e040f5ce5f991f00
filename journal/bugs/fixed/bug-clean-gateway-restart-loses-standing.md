# A gateway that restarts cleanly is partial while control and a node are down

State: fixed

**Found by** an independent test of [the list of gateways](../../cluster/listed-gateways.md).

**How it showed.** It had said goodbye just before control stopped. One that had lacked a quorum for a minute was partial too.

**Cause.** A goodbye counted as a removal, and time without a quorum as time stopped.

**Fix.** A gateway that stops stays listed for a minute, and only a stop or a pause ends its claim.

**Test.** `TestWhenNodesAloneKeepAGatewaysStanding` in `internal/cluster/agent`, and `TestAGatewayThatStopsLeavesItsMarksInTheMap` in `internal/cluster/control`.
