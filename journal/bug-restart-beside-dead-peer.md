# A restart just after another node has died leaves their shards missing

State: open

**Found by** the simulation.

**How it showed.** One replica dies. A second restarts, or has its clock set forward, before control has dropped the first, or while control is down.
The shard is missing, with two good disks, until the dead one returns or the loss is accepted.

**Cause.** A replica cannot tell its own disk from an old copy, so its proof needs every member. It may have confirmed a line with the dead one alone.

**What a fix needs.** A way for a node to know that its disk has not gone back. Trusting the disk would turn one old disk beside a dead node into a
wrong answer.

**Test.** `TestARestartBesideADeadPeerLeavesTheShardAvailable` in `internal/replication/replica`.
