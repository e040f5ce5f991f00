# Repair can give a node more replicas than its disk will hold

State: open

**Found by** a review of the guarantees.

**How it showed.** A node dies while replicas are small, and one node of its zone takes them all. That disk fills first as they grow, and then refuses
writes until they move.

**Cause.** A copy needs room for the replica's present size, and placement counts replicas and not bytes.

**What a fix needs.** Placement must foresee a replica's size at full retention. It has not been tried.

**Test.** `TestRepairLeavesRoomForReplicasToGrow` in `internal/cluster/placement`.
