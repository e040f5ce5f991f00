# After shards are added, one node's death makes repair fill every other disk

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Six nodes held two shards, and were 55% full. `admin shards 6` followed, and then a node died. Control copied a replica to a node that had no room for it.
That disk filled, its replicas were dropped and copied in turn, and within a minute every disk was full and senders were refused.

**Cause.** Control took every replica to be of the mean size. Added shards start empty, and pull the mean down for a whole retention.

**Fix.** A node reports the size of each replica. A repair, a drain, a planned move and `accept-loss` now need room for the shard's largest member, or for the mean if that is more.
In the same run no copy starts, `status` says that no node has room, and every write succeeds.

**What was missed.** An independent tester restarted a node during its copy. Its own partial copy then took the room, and it never got the shard again. What a node already has of a shard now counts towards that room.

**Cost.** About 10 bytes for each replica in a heartbeat. A shard whose members are all of earlier builds is still taken to be of the mean size.

**Test.** `TestALargeReplicaGoesOnlyWhereItFits`, `TestAnInterruptedCopyNeedsRoomOnlyForTheRest` and `TestBalancingMovesNoReplicaToADiskThatIsTooSmall` in `internal/cluster/placement`, and `TestAShardIsAsLargeAsItsLargestMember` in `internal/cluster/control`.
