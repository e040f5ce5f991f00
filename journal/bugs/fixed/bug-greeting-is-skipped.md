# A gateway that connects quickly never greets a node, and rebooted replicas wait for it

State: fixed

**Found by** a test of real processes, which hung once on a crowded machine.

**How it showed.** Two replicas rebooted together, and [waited for a gateway](../../cluster/listed-gateways.md) that was down. It was started again, and `status` showed it as up. They went on waiting, and never saw its marks.

**Cause.** The gateway began to connect to a map's nodes before it had recorded which link leads to which. A connection that opened in between was taken for a stranger's, and only a new connection is greeted.
The same could keep an idle gateway's marks from a node that had just joined the map or moved.

**Fix.** The links are made under the lock that a greeting takes. The links for searches already were.

**What was guessed wrong.** 255 more runs passed, and the hang was left as not known. The gap is microseconds unless the gateway loses its processor in it.
A pause of 300 ms there gave the same hang on real processes at once.

**Test.** `TestANodeThatConnectsAtOnceIsGreeted` in `internal/write/ingest`. `TestTwoOldDisksWaitForTheOnlyGatewayThatCanTell` in `internal/server/node` is the one that hung.
