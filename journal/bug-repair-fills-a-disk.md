# Repair can give a node more replicas than its disk will hold

State: open

**Found by** a review of the guarantees.

**How it showed.** A node dies while replicas are small, and one node of its zone takes them all. That disk fills first as they grow.
With six nodes in three zones it did so while the others were half empty, and was then dropped from all six shards at once.

**Cause.** A copy needs room for the replica's present size, and nothing looks again as replicas grow.

**Wrong guess.** That no fix is possible, since no choice at the repair is right: the spread over zones needs all six replicas on that node if they stay small, and only four fit if they grow.
An independent tester pointed out that a later move needs no foresight. The test had asked for the foresight, and now lets the replicas grow.

**What failed.** A node that had used half of its margin gave up its replicas above the mean, one at a time, even at the cost of a zone. On real processes the disk then peaked at 92%, and no shard was ever short of a member.
But an independent tester added three nodes of one zone to a crowded cluster. Every old node was then above the mean, the peers of a shard all gave up that same shard, and it ended with all three replicas in one zone, under a healthy `status`.
That is worse than the bug, in which no write was refused and the shards were whole again within 7 s, so it was undone.

**What a fix needs.** No shard may go below two zones, the move must wait for nodes to stop joining, and `status` must name the shards that gave up a zone.
It must also pause until the disk shows a replica gone, leave those of unknown size, and keep balancing from moving a large one back for ever.

**Test.** `TestRepairLeavesRoomForReplicasToGrow` in `internal/cluster/placement`.
