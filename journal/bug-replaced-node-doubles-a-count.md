# Lines that a replaced node gives back are counted twice, if shards were added meanwhile

State: open

**Found by** an independent tester of [the fix that keeps such a node's lines](bug-released-replica-deletes-last-copy.md), after its developer had suspected it.

**How it showed.** Keyed lines were dated an hour ahead. A node died and was replaced, and the shard then lost all three disks. The loss was accepted, shards were added,
and the lines were restored or sent again. When the replaced node was started, a search gave 100 lines, and a complete count 170 to 190.

**Cause.** Adding shards keeps a batch's home only if the survey saw a line so late, and it does not ask a node that control has released. So the second copies went to
the new shards. The first came back to the old one, unmarked, and counts drop only the copies that are marked as diverted.

**What a fix needs.** Batches that come back after a growth could be marked as diverted from their new home. A replica does not know the homes, and the lines can also
come back on a member's own old disk, by ordinary pulls. It has not been tried. The fix that exposed it stays: before, that node deleted the only copy.

**Test.** `TestAReplacedNodeCountsNoLineTwiceAfterShardsWereAdded` in `internal/server/node`.
