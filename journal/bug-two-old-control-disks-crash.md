# Two control members that go back to old copies crash

State: open

**Found by** an independent tester of the whole system, in a random run of faults. The release before does the same.

**How it shows.** All three control members are stopped, two have their directories replaced by older copies, and all three start. The two exit with `panic: need non-empty snapshot`, in 5 of 6 tries, and in none of 6 without the old copies.
The third is alone, so there is no repair and no delete. No line is lost. When they are started again, as systemd does, they discard their data and control recovers.

**Cause.** By reading: with no leader, `decide` lets all three resume, and the old disks elect one of themselves. The third answers with a commit index that is past that leader's last entry, so the leader tries to send a snapshot, which it lacks.
That is a bare panic on a goroutine of etcd's, which only the next start can act on.

**What was weighed.** Nothing was built, for lack of time to test it. Each member could tell the others its commit index, and one that is behind could give up its data.
But members differ by some entries after any ordinary stop, and an earlier release tells none. A rule that took those for old disks would discard a good quorum, which is worse than this crash.

**Test.** `TestTwoOldDisksCrashNoControlMember` in `internal/cluster/control`, on real processes. It showed in 3 of 5 runs.
