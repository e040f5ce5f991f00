# Another cluster's lines come back as a complete answer

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Another cluster's node listened at a dead node's address. It stored our writes, and answered our searches.

**Cause.** Gateways and relays trusted an address.

**Fix.** Every connection names its cluster, node and version, and both ends check. See [who is answering](../../cluster/identity.md#connections).

**What failed or was guessed wrong.** The first rule for the control lane let a node that was started in another cluster's place stay for good.

**Cost.** A new protocol version, so the upgrade stops the whole cluster once.

**Test.** `TestAnotherClustersNodeAtADeadNodesAddress` in `internal/server/node`; `TestOnlyTheNamedMemberIsTalkedTo` in `internal/rpc/wire`.
