# A tail repeats expired lines that are sent again after shards were added

State: fixed

**Found by** an independent tester of the core.

**How it showed.** A tail showed keyed lines that were dated an hour ahead. They expired, shards were added, and they were sent again. Resumed from its cursor, the tail showed 40 of 100 twice, with no gap.

**Cause.** A growth's survey cannot see an expired batch, so the second copy gets a new home. The cursor had it under the old one, where a tail looked only if some shard [had missed a growth](bug-tail-repeats-a-stray.md).

**Fix.** After any growth, a tail also looks in the lists of a batch's former homes. It heeds their forgotten spans too, if the first copy could have arrived before a growth and has expired.

**Cost.** In a tail that is older than the retention and has seen a growth, a line on a new shard with the timestamps of such a span is left out with a gap, as it is on an old shard.

**Test.** `TestABatchThatExpiredBeforeAGrowthIsNotRepeated` in `internal/read/explore`.
