# Two nodes that start once before their disks are mounted strand the shard

State: fixed

**Found by** an independent tester of the operator's tools.
**How it showed.** With all three disks back and intact, the two waited for each other for good. Only `accept-loss` was left.
**Cause.** Each empty start announced an incarnation to the third member. The real disks lacked those, so both were taken for old copies.
**Fix.** An empty replica withholds its incarnation until every peer has said that it is not lost. No proof could use it sooner.
**What failed or was guessed wrong.** The first idea was to excuse runs that were never proven. But the third member cannot tell that of a run which it has heard of.
If each empty directory was refilled and proven in turn, the two real disks are old copies in truth, and still need an operator.
**Cost.** One more round trip before a rebuild. A peer that restarts also waits until the empty replica has reached the third member. One new field in the replica's record.
**Test.** `TestDisksThatAreMountedLateMendTheShard` in `internal/replication/replica/withhold_test.go`.
