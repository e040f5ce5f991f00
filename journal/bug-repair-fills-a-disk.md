# Repair can give a node more replicas than its disk will hold

State: cannot be fixed

**Found by** a review of the guarantees.

**How it showed.** A node dies while replicas are small, and one node of its zone takes them all. That disk fills first as they grow, and then refuses
writes until they move.

**Cause.** A copy needs room for the replica's present size, and placement counts replicas and not bytes.

**Why no fix is possible.** Take six nodes in three zones, with disks for four replicas of 100 GB, and let one die while replicas hold 10 GB.
In one history the senders then slow down, and the replicas stay that size. The promised spread over zones needs all six of that zone's replicas on its other node, where they fit.
In another the replicas grow to 100 GB, and that node may have only four. Control sees the same in both when it must choose.

Even with the size known, two shards would have to give up a zone, or stay on two copies, while there is still room for them. A full disk costs less: it loses nothing,
goes on serving searches, and has its replicas moved if other nodes have room. `status` warns at 80%.

**Test.** `TestRepairLeavesRoomForReplicasToGrow` in `internal/cluster/placement`.
