# A machine that reboots just after another has died leaves their shards missing

State: undecidable

**Found by** the simulation.

**How it shows.** One replica dies. A second one's machine reboots, or has its clock set forward, before control has dropped the first, or while control is down.
The shard is missing, with two good disks, until the dead one returns or the loss is accepted. [A restart of the process alone](../fixed/bug-restart-beside-dead-peer.md) does not do this.

**The two histories.** Nothing is left of the replica but its disk. Say that A reboots, B runs and C is dead. In a second history, A and C saved one more batch while B missed it, and
A's machine then came back on a copy of its disk from just before. A's disk, B and control are the same in both. So any rule that answers in the first gives
a wrong complete answer in the second, after one old disk and one dead node, with the line safe on C's disk. A clock that jumps forward is likewise all that shows of a machine that was put back with its memory.

**What failed.** A replica that is not lost was let prove itself from one peer, once three pulls from the other had failed. In the second history it then answered without the saved batch.
The simulation missed that in 300 seeds.

**It fails safe.** The shard is named as missing, and `status` names the node that it waits for.

**Tests.** `TestALossOfPowerBesideADeadPeerWaitsForThatPeer` and `TestARestartOnAnOldDiskBesideADeadPeerGivesNoWrongAnswer` in `internal/replication/replica`.
