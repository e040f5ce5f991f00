# Repair can give a node more replicas than its disk will hold

State: open

**Found by** a review of the guarantees.

**How it showed.** A node dies while replicas are small, and one node of its zone takes them all. That disk fills first as they grow, and then refuses
writes until they move.

**Cause.** A copy needs room for the replica's present size, and placement counts replicas and not bytes.

**Why no choice at the repair is right.** Take six nodes in three zones, with disks for four replicas of 100 GB, and let one die while replicas hold 10 GB.
In one history the senders then slow down, and the replicas stay that size. The promised spread over zones needs all six of that zone's replicas on its other node, where they fit.
In another the replicas grow to 100 GB, and that node may have only four. Control sees the same in both when it must choose.

**Wrong guess.** That was taken to show that no fix is possible. An independent tester pointed out that a later move needs no foresight.

**Left to try.** Move replicas off a disk as it nears full, even if their shards then give up a zone. It was not built.

**Test.** `TestRepairLeavesRoomForReplicasToGrow` in `internal/cluster/placement`.
