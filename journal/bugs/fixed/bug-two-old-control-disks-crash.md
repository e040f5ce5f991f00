# Two control members that go back to old copies crash

State: fixed

**Found by** an independent tester of the whole system, in a random run of faults. The release before does the same.

**How it shows.** All three control members are stopped, two have their directories replaced by older copies, and all three start. The two exit with `panic: need non-empty snapshot`, in 5 of 6 tries, and in none of 6 without the old copies.
The third is alone, so there is no repair and no delete. No line is lost. When they are started again, as systemd does, they discard their data and control recovers.

**Cause.** By reading: with no leader, `decide` lets all three resume, and the old disks elect one of themselves. The third answers with a commit index that is past that leader's last entry, so the leader tries to send a snapshot, which it lacks.
That is a bare panic on a goroutine of etcd's, which only the next start can act on.

**Fix.** etcd takes a snapshot every 5 entries, and not every 65, so a member has one from its founding on. That alone would leave the third confirming entries that it does not store, as it must already have done in clusters old enough to have a snapshot.
So a leader tells its revision when it is probed. A follower that was past that revision before it asked, or that stands still at another for 8 s, leaves and rejoins as a learner (`control/divergence.go`).
That is what any restarted member does beside a leader, so a false alarm costs no quorum. The nodes bring back the later map. A leader of an earlier release tells no revision, and nobody leaves it.

**Cost.** A snapshot's few fsyncs for every fifth map. A snapshot is 8 kB whatever the cluster's size, since the map is not in it. Three members on one ext4 disk stored 100 maps at control's top rate of ten a second, three times each way in turn.

| nodes | map | snapshot every | p50 ms | p90 ms | worst ms | kB written a map, by each member |
| --- | --- | --- | --- | --- | --- | --- |
| 600 | 44 kB | 65 | 2.8 to 3.8 | 5.8 to 9.3 | 33 | 350 to 396 |
| 600 | 44 kB | 5 | 3.6 to 4.1 | 9.5 to 10.9 | 68 | 372 to 393 |
| 2,000 | 155 kB | 65 | 6.3 to 8.2 | 13 to 16 | 44 | 1,185 to 1,276 |
| 2,000 | 155 kB | 5 | 7.5 to 8.6 | 14 to 20 | 46 | 1,132 to 1,301 |

Slow disks were not timed.

**What was weighed.** Comparing commit indexes before resuming would take an ordinary stop for old disks. Letting only a bare majority resume would miss a third member that was only paused. etcd's `ForceSnapshot` races with its own goroutine.

**Tests.** `TestTwoOldDisksCrashNoControlMember` in `internal/cluster/control`, on real processes, which now also pauses the third so that an old disk is sure to lead. `TestOnlyAFollowerThatIsAheadOrStuckHasDiverged` has the rule.
