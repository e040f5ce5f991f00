# A given-up node brings back lines that a delete should have removed

State: fixed

**Found by** an independent tester of the core.
**How it showed.** After `accept-loss`, `acknowledge` and `admin delete`, the given-up nodes were started. Complete searches then showed the secret.
**Cause.** A delete is the list of lines that one search found, and that search cannot see what only a given-up node holds.
**Fix.** A delete is refused while any shard has a given-up node. The refusal names the node, and both ways on.
A node that was replaced before the loss, and [returns after it](bug-released-replica-deletes-last-copy.md), has [a fix of its own](bug-replaced-node-undoes-a-delete.md).
**Cost.** No delete until those nodes are back or removed.
**Test.** `TestADeleteIsRefusedWhileAGivenUpNodeMayHoldItsLines` in `internal/server/node/loss_test.go`.
