# With uneven zones, losing one can take two replicas of a shard

State: open

**Found by** a review of the guarantees.

**How it showed.** With zones of 10, 10 and 1 nodes, most shards span two zones. Losing one of those leaves some shards missing.

**Cause.** No node gets over twice the mean number of replicas, and that rule comes before the spread over zones.

**What a fix needs.** One rule must yield. The cap keeps a misspelt zone of one node from getting a replica of every shard, so `create` would have to
ask. It has not been tried.

**Test.** `TestEveryShardSurvivesTheLossOfOneOfThreeUnevenZones` in `internal/cluster/placement`.
