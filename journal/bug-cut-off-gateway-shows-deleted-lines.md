# A gateway and a replica that both missed a delete show its lines

State: open

**Found by** a review of what the manual said that a delete leaves.

**How it showed.** A gateway and a node are down during a delete, and start while everything else is down. A search there returns the deleted lines.
It is marked partial, with their shard missing. A cut that leaves the two together does the same.

**Cause.** A replica that reaches no peer still answers, as a last resort. Neither member can have heard of the delete.

**What a fix needs.** None was built. The two cannot tell this from the loss of two zones, so they would have to give no lines whenever control is out of reach.
That takes from on-call engineers the only lines that they can get in the worst outages. Or a delete could wait for every gateway that has ever run, and control keeps no such list.

**Test.** `TestMembersThatMissedADeleteShowNoDeletedLine` in `internal/server/node`.
