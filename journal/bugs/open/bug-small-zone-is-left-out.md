# With uneven zones, losing one can take two replicas of a shard

State: cannot be fixed

**Found by** a review of the guarantees.

**How it showed.** With zones of 10, 10 and 1 nodes, most shards span two zones. Losing one of those leaves some shards missing.

**Cause.** No node gets over twice the mean number of replicas, and that rule comes before the spread over zones.

**Why both cannot hold.** A shard survives the loss of any zone only if no zone has two of its three replicas. With three zones, each must then hold a replica
of every shard. The one node of the small zone would hold 21, and the cap, which is promised too, allows it 6. No placement meets both.

The cap is the one to keep. A small zone looks the same as a misspelt `--zone`, and among 600 nodes that one would get 200 times the usual load.
It would fill or fall behind, and every shard would be left with two working replicas, with no other fault.
Lifting the cap was tried. Every shard then spans three zones, and the one node holds 21 replicas among 21 nodes, or 600 among 600.

`status` names such a zone, and says to add nodes there or correct its name. For each other zone it lists the shards that have two replicas there, and says what losing it would cost. That does not mend the shards.

**Test.** `TestEveryShardSurvivesTheLossOfOneOfThreeUnevenZones` in `internal/cluster/placement`. `TestAZoneOfOneNodeIsLeftOutRatherThanOverloaded` has what happens instead. `TestSmallZonesAreThoseThatShardsLeaveOut` there, and `TestStatusSaysWhatLosingAZoneWouldCost` in `internal/cluster/diagnose`, cover what `status` says.
