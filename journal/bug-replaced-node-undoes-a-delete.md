# A node that was replaced before a loss brings back lines that a later delete would have removed

State: open

**Found by** a developer, while fixing [the same for given-up nodes](bug-delete-undone-by-given-up-node.md).
**How it showed.** A node is down and is replaced. The shard then loses its lines, and the operator accepts and acknowledges that. A delete finds nothing.
The node is started, [gives the lost lines back](bug-released-replica-deletes-last-copy.md), and searches show those that match the delete. Running the delete again removes them.
**Cause.** A delete is the list of lines that one search found. Control forgets a node once it has released it, so it cannot refuse the delete on that node's account.
For the same reason, [a count can be too high](bug-replaced-node-doubles-a-count.md).
**Fix.** None was built. The map could remember the nodes that were released in their absence, and `accept-loss` give those up too.
Before, such a node deleted the only copy of the lines, which was worse.
**Cost.** None.
**Test.** `TestAReplacedNodeBringsBackNoDeletedLine` in `internal/server/node/known_loss_test.go`.
