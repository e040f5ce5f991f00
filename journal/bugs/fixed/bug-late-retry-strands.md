# A retry that comes over half a retention late can strand a shard needlessly

State: fixed

**Found by** the author of the [check of saved batches](bug-repair-lacks-a-saved-batch.md), which causes it.

**How it showed.** With a retention of an hour, a first attempt reaches only one replica, which is then cut off. The retry is saved on the other two 40 minutes later, and its gateway saves nothing more on that shard.
The first copy expires, the replicas restart, and the shard was stranded until `accept-loss`. Nothing was lost. A retry after one minute strands nothing.

**Cause.** The third replica keeps its own, older copy, which expires first. The gateway's mark says that every copy lasts until half way from the horizon to the retry's arrival.
Between the two times, the replica takes the expired batch for a lost one.

**What narrowed it.** A replica that misses the batch now asks each fellow for it by name, and takes the later copy. Searches wait for that, which takes a round trip or two.
The first build refused them meanwhile, and failed the test. The shard was then stranded only if both holders of the retry were also rebuilt or replaced from the older copy, before that expired.

**What failed.** Listings were given arrivals, and a replica whose copy would expire before the mark's time [renewed it](../../replaced/renewals.md). The test passed, once it no longer waited for the holders to have the first arrival.
Renewals caused wrong answers and a hang, so that was dropped with them.
Shortening the mark's time instead would let real losses pass unnoticed sooner.

**Fix.** [Replicas converge on the latest arrival](../../storage/batch-index.md), so the third one's copy no longer expires first. A mark now gives the saved copy's own arrival,
and its batch is owed for a whole retention, not half of one.

**Test.** `TestALateRetryWhoseHoldersWereBothRebuiltIsNotOwed`, `TestALateRetrysExpiredBatchIsNotOwed` and `TestALateRetryWhoseHolderWasRebuiltIsNotOwed` in `internal/replication/replica`.
