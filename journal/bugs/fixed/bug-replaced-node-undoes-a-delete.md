# A node that was replaced before a loss brings back lines that a later delete would have removed

State: fixed

**Found by** a developer, while fixing [the same for given-up nodes](bug-delete-undone-by-given-up-node.md).
**How it showed.** A node is down and is replaced. The shard then loses its lines, and the operator accepts and acknowledges that. A delete finds nothing.
The node is started, [gives the lost lines back](bug-released-replica-deletes-last-copy.md), and searches show those that match the delete. Running the delete again removes them.
**Cause.** A delete is the list of lines that one search found. Control forgets a node once it has released it, so it cannot refuse the delete on that node's account.
For the same reason, [a count can be too high](bug-replaced-node-doubles-a-count.md).
**Fix.** `accept-loss` marks every node in the map as unchecked. Control clears the mark once the node has opened each replica on its disk under that map,
and none may hold lost lines that its shard neither has nor is looking for. A delete is refused while any node is unchecked, and `status` names it.
A node that speaks for one disk and later starts on another is beyond this: see [the disk that is put back](bug-disk-put-back-after-a-loss.md).
**What was weighed.** Remembering only the nodes that were released in their absence would miss one that was up at its release, and stopped before it had deleted its files.
Giving such nodes up would make a shard look as if it might be split.
**Cost.** After a loss, no delete until every node that was down is back or removed, even one that never held the shard. One more field for each node in the map, and one in the heartbeat.
**Test.** `TestAReplacedNodeBringsBackNoDeletedLine` in `internal/server/node`, which had waited for the delete to succeed and now demands the refusal first.
`TestANodeIsCheckedOnlyOnceTheMapAccountsForItsDisk` in `internal/cluster/control`.
