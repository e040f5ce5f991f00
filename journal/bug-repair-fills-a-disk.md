# Repair can give a node more replicas than its disk will hold

State: fixed

**Found by** a review of the guarantees.

**How it showed.** A node dies while replicas are small, and one node of its zone takes them all. That disk fills first as they grow.
With six nodes in three zones it did so while the others were half empty, and was then dropped from all six shards at once.

**Cause.** A copy needs room for the replica's present size, and nothing looked again as replicas grew.

**Fix.** A node that has used half of its margin, and has more than the mean number of replicas, gives one up to a node with room, even if that shard then spans fewer zones. That is a planned move, so the shard keeps three members.
It goes on, one at a time, until it has room or is down to the mean. In the same run on real processes the disk peaked at 92%, and no shard was ever short of a member.

**Wrong guess.** That no fix is possible, since no choice at the repair is right: the spread over zones needs all six replicas on that node if they stay small, and only four fit if they grow.
An independent tester pointed out that a later move needs no foresight. The test had asked for the foresight, and now lets the replicas grow.

**What failed.** The first build moved a second replica before the disk showed the first gone, so it now waits 14 s. And where replicas differ in size, balancing moved a large one back for ever.
So a node that has given one up gets no more than the mean until it has room for as many again. A new controller forgets that, which can cost one more move each way.
A replica whose size no member has told, as just after a start, is not moved.

**Cost.** A shard may give up a zone though its replicas would have stopped growing within the last half of the margin.

**Test.** `TestRepairLeavesRoomForReplicasToGrow` and the others in `internal/cluster/placement/crowded_test.go`.
