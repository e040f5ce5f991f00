# A backup's total has a stray's lines twice

State: fixed

**Found by** a developer, by reading, while fixing [the same in counts](bug-missed-growth-counts-retries-twice.md). It was then shown on real processes.

**How it showed.** A loss was accepted, shards were added, keyed lines were sent again, and an old disk came back. `backup` and `restore` printed about 500 lines, where there were 300. The restored lines were right.

**Cause.** The total left out only the further copies of batches that are marked as diverted, and no copy of a stray is.

**Fix.** The gateway gives the command the map's rule for strays, and the total applies it as a count does.

**Cost.** While a cluster has strays, a backup reads its files once or twice more as it ends. One more key in a gateway's reply. A backup that was taken earlier keeps its total.

**Test.** `TestATotalCountsAStrayOnce` in `internal/cluster/backup`.
