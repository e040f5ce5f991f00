# A restart just after another node has died leaves their shards missing

State: fixed

**Found by** the simulation.

**How it showed.** One replica dies. A second restarts before control has dropped the first, or while control is down.
The shard was missing, with two good disks, until the dead one returned or the loss was accepted.

**Cause.** A replica could not tell its own disk from an old copy, so its proof needed every member. It may have confirmed a line with the dead one alone.

**Fix.** [A receipt in the machine's memory](../../cluster/receipts.md) tells it. [After a reboot](../undecidable/bug-reboot-beside-dead-peer.md) there is none.

**Test.** `TestARestartBesideADeadPeerLeavesTheShardAvailable` in `internal/replication/replica`, and `TestRestartedReplicaBesideAPausedOne` in `internal/server/node`.
