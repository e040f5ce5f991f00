# After an outage, one slow shard makes a count lose the healthy ones

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** With 3 shards of 12 stalled, a count listed 9 as missing. At about 350,000 diverted batches a count failed.

**Cause.** A count asked the homes of diverted batches only after its whole first pass, and sent a table for each such batch.

**Fix.** [Each shard is asked again at once](../../searching/bystanders.md), and [known diverted batches are counted as ordinary ones](../../searching/diverted-counts.md).

**What failed or was guessed wrong.** There were five causes, of which one was known.

**Cost.** Each gateway's first count after an outage still pays the old price, and so do batches past 131,072.

**Test.** `TestAPastOutageCostsLaterCountsNothing`, `TestSecondPassDoesNotWaitForASilentShard` in `internal/read/search`; `TestSeeds` in
`internal/testing/sim`. The simulation asks questions beside a stuck shard. No test has 350,000 diverted batches.
