# A restart just after another node has died leaves their shards missing

State: open

**Found by** the simulation.

**How it showed.** One replica dies. A second restarts, or has its clock set forward, before control has dropped the first, or while control is down.
The shard is missing, with two good disks, until the dead one returns or the loss is accepted.

**Cause.** A replica cannot tell its own disk from an old copy, so its proof needs every member. It may have confirmed a line with the dead one alone.

**After a loss of power, no fix is possible.** Nothing is then left of the replica but its disk. Say that A restarts, B runs and C is dead. Take a second history, in which A and C saved one more batch while B missed it, and
A's machine then came back on a copy of its disk from just before. A's disk, B and control are the same in both. So any rule that answers in the first gives
a wrong complete answer in the second, after one old disk and one dead node, with the line safe on C's disk. A right answer comes first.

**What failed.** A replica that is not lost was let prove itself from one peer, once three pulls from the other had failed. That passed this bug's test. In the second history, the restarted replica then answered without the saved batch.
The simulation missed that in 300 seeds, so `TestARestartOnAnOldDiskBesideADeadPeerGivesNoWrongAnswer` now has that history.

**Left to try.** After a graceful stop or a crash of the process, something besides the disk could tell the two histories apart. The last two of these seem sound, and none was built:

| sign that the disk has not gone back | verdict |
| --- | --- |
| the record says that the last stop was graceful | unsound: a copy taken during an earlier stop says so too |
| the kernel's boot ID is the same | unsound: a directory can be put back without a reboot |
| a stopping replica tells its peers where its log ended, and they later vouch that no run came between | unsound if it tells both: it may then run beside one, and be vouched for by the other. It seems sound if it tells one, and every later proof must include that one. That covers graceful stops only, and needs a new message, and a second kind of proof in the model |
| the end of the log is kept in the machine's memory, outside the process | seems sound for a crash too, but needs a write outside the data directory before each confirmation |

`status --wait` already tells an operator when a planned restart is safe.

**Test.** `TestARestartBesideADeadPeerLeavesTheShardAvailable` in `internal/replication/replica`.
