# After a zone dies, shards stay on two copies for 15 minutes

State: cannot be fixed

**Found by** a review of the guarantees.

**How it showed.** The cluster is promised to be healthy a minute after the last fault, plus the time to copy. After a zone's death no copy starts for
15 minutes, unless an operator runs `admin drain --down`.

**Cause.** The wait is meant: a zone usually returns, and copying a third of the data loads the rest in the middle of an outage.

**What failed.** The usual wait of 30 s was tried for a zone too, with `--outage-replace-after 30s`, on nine real nodes in three zones. One zone was killed
for 45 s, and another 6 s after its return.

| wait | healthy 45 s after the first zone died | shards missing after the second died |
| --- | --- | --- |
| 15 min | no | 0 of 9 |
| 30 s | yes | 5 of 9 |

With three zones the two goals exclude each other. A third copy within a minute must go to a zone that has one already, and the shard then cannot lose that zone
until a planned move has undone it. Control cannot tell a zone that is gone for good from one that returns just before the next goes, as in maintenance zone by zone.
Complete searches come first, so the wait stays.

With four zones a copy can keep the spread. The short wait was tried there on the planner alone, with 120 nodes. All shards were healthy within a minute and kept three zones, but every surviving node took part in a copy at once,
while already carrying a third more searches. [Such outages already leave answers partial](../fixed/bug-zone-outage-under-load.md), and most zones return, so it was not kept.

**Four zones are fixed.** A copy now starts after 30 s if it goes to a zone in which the shard has had no member, but only one for every ten nodes runs at a time.
In the same model all 90 shards are healthy a minute after the death, plus the time to copy, with 12 copies at once.
On twelve real nodes, with light ingest, copies began 33 s after a zone was killed. All nine shards were healthy at 35 s, each in three zones. All 131 counts were complete, also once a second zone was killed, and the last equalled the lines acknowledged.
It has not been run under heavy load, or with large replicas. With five equal zones or more there is no wait, since no more than a fifth of the nodes are down.

**What a fix needs.** For three zones there is none. A learner that copies early, and joins only after the wait, would keep the spread. It was not built: the shard would still need both members,
and a replica of 14 days takes longer to copy than the wait lasts, all of it at the searches' cost.

**Test.** `TestShardsAreHealthyAMinuteAfterAZoneDies` in `internal/cluster/placement`. `TestADeadZoneOfThreeIsReplacedOnlyAfterTheLongWait` there has the wait, `TestZonesThatFailInTurnLeaveEveryShardAvailable` shows what it protects, and `outage_test.go` covers four zones.
