# Repair can give a node more replicas than its disk will hold

State: fixed

**Found by** a review of the guarantees.

**How it showed.** A node dies while replicas are small, and one node of its zone takes them all. That disk fills first as they grow.
With six nodes in three zones it did so while the others were half empty, and was then dropped from all six shards at once.

**Cause.** A copy needs room for the replica's present size, and nothing looked again as replicas grew.

**Wrong guess.** That no fix is possible, since no choice at the repair is right: the spread over zones needs all six replicas on that node if they stay small, and only four fit if they grow.
A later move needs no foresight.

**What failed.** A node that had used half of its margin gave up its replicas above the mean. When three nodes of one zone joined a crowded cluster, every old node was above the mean,
the peers of a shard all gave up that same shard, and it ended in one zone. That was undone.

**Fix.** A node is *crowded* within a quarter of the margin of refusing writes. It then sheds replicas to other zones (`placement/crowding.go`).

| rule | why |
| --- | --- |
| Only a shard that spans three zones, and has no other member that is to leave | None ends in one zone |
| Only from a node with more replicas than either fellow, to one with at least two fewer | A cluster that is crowded all over gives up no zone |
| Only if no node with room keeps the three zones, and after nodes have stopped joining | Balancing does that at no cost |
| One at a time, 7 s after the last change of the node's shards | The disk must show the effect |
| The largest that fits, and none of unknown size | Fewer shards lose a zone, and none goes to and fro |
| Balancing counts a replica's whole size, whatever files the node has of it | See below |

`status` names those shards, and balancing moves them back once the zone has room.

**What only real processes showed.** The planner's tests passed, but a real node got its replica back 0.7 s after shedding it, and filled.
Control still heard of the old files, took them for an interrupted copy, and reckoned that the copy back needed no room.
And a move of 0.1 s fell between two of the rounds that start copies, so the node shed a second replica 0.5 s later, where one was enough. Every round now notes changes.

**Measured** once, on six processes with disks of 2.5 GB, one killed, and lines that grew the fullest disk by about 0.2% a second near its limit. That disk peaked at 92%, and went from six replicas to four.
No shard was short of a member after the repair, and the count equalled the 315,600 lines sent.

**Limit.** A move must end before the rest of the disk is used. On disks of 0.6 GB, where one went from empty to 94% in 30 s, it did not, and the node was dropped from its shards as before. No write was refused at that point.

**Test.** `TestRepairLeavesRoomForReplicasToGrow` and `crowding_test.go` in `internal/cluster/placement`. `TestSeedsWithACrowdedNode` in the simulation begins a storm during the move.
