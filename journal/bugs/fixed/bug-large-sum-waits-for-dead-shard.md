# A large sum names every shard as missing if one is dead

State: fixed

**Found by** a review of the pages of statistics.

**How it showed.** With one shard of four dead, a sum of several ranges gave 220 of its 500 rows, and listed all four as missing.

**Cause.** The first range waited four fifths of the timeout for that shard, and the others had no time.

**Fix.** While other ranges wait, a shard with no replica connected is given up after a quarter of the timeout.

**Cost.** A shard that comes back later is missing from that answer.

**Not taken.** Giving up on a shard that is connected and silent, since a slow one may still make the answer complete. Such a shard can still use up the time.

**Test.** `TestADeadShardLeavesTimeForTheOtherRanges` in `internal/read/search`.
