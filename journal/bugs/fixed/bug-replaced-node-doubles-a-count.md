# Lines that a replaced node gives back are counted twice, if shards were added meanwhile

State: fixed

**Found by** an independent tester of [the fix that keeps such a node's lines](bug-released-replica-deletes-last-copy.md), after its developer had suspected it.

**How it showed.** Keyed lines were dated an hour ahead. A node died and was replaced, and the shard then lost all three disks. The loss was accepted, shards were added,
and the lines were restored or sent again. When the replaced node was started, a search gave 100 lines, and a complete count 170 to 190.

**Cause.** Adding shards keeps a batch's home only if the survey saw a line so late, and it does not ask a node that control has released. So the second copies went to
the new shards. The first came back to the old one, unmarked, and counts drop only the copies that are marked as diverted.

**Fix.** After an accepted loss every node is [unchecked](bug-replaced-node-undoes-a-delete.md) until it has reported on its disk. `admin shards` is refused while
such a node is down, and a growth that had begun sets no fence. So the survey sees the lines that come back. [A disk that is put back later](bug-disk-put-back-doubles-a-count.md) is left.

**Cost.** After a loss, no new shards until every node that was down is back or removed.

**Test.** `TestAReplacedNodeCountsNoLineTwiceAfterShardsWereAdded` in `internal/server/node`, which now demands the refusal first, and
`TestNoFenceIsSetWhileANodeMayHoldLostLines` in `internal/cluster/placement`.
