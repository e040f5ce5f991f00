# After a zone dies, shards stay on two copies for 15 minutes

State: open

**Found by** a review of the guarantees.

**How it showed.** The cluster is promised to be healthy a minute after the last fault, plus the time to copy. After a zone's death no copy starts for
15 minutes, unless an operator runs `admin drain --down`.

**Cause.** The wait is meant: a zone usually returns, and copying a third of the data loads the rest in the middle of an outage.

**What a fix needs.** Copies that start at once and yield to searches. It has not been tried. `--outage-replace-after` sets the wait.

**Test.** `TestShardsAreHealthyAMinuteAfterAZoneDies` in `internal/cluster/placement`.
