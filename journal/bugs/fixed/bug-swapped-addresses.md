# Searches stay partial after nodes restart on each other's addresses

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** They were still partial after 6 minutes. `/ready` and `status --wait` passed before peers could reach a node.

**Cause.** A link was keyed by address, and stayed attached to the wrong node. A node proved itself only over connections that it had dialled.

**Fix.** A link names who must answer, and redials if another does. A node is ready once its peers have reached it at its present address. See
[who is answering](../../cluster/identity.md).

**What failed or was guessed wrong.** At first a peer that connected at the node's old address counted.

**Cost.** A new protocol version.

**Test.** `TestNodesRestartOnEachOthersAddresses`, `TestANodeIsNotReadyUntilItsPeersReachIt` in `internal/server/node`.
