# A restore gives a request that was sent again its first arrival, so its lines go early

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** With a retention of 30 s, a keyed request was saved, backed up, and sent again after it had expired. That backup and a later one went into a new cluster, which was then given the same retention.
The lines went at once there, while the first cluster still had them.

**Cause.** The two backups have one batch with two arrivals, and a shard keeps the first copy that it gets.

**Fix.** A restore already asks each shard which batches it has, and now learns their arrivals too. If the home has an earlier copy, the gateway diverts the batch to the next shard, as it does a sender's. With more backups of one cluster than there are shards, there may be no other,
so the command reads them through first, and writes only the latest copy. It does so within each backup too. Two commands into one shard, or two clusters' backups, [still keep the first](bug-second-restore-keeps-first-arrival.md).

**What failed.** Going by the earlier arrival in a replica's confirmation, as ingest does. A replica gives it only once there is a horizon.
Comparing backups only for a cluster of one shard: an independent tester restored three arrivals into two shards, and the last was not kept.
Comparing within a backup only if its manifest counts repeated lines, which those of 0.1.0 never do.

**What was weighed.** Comparing two clusters' backups could skip the earlier copy where the later one is left out for a delete, so it is not done.
Restoring the newest backup first is simpler, but it puts old lines behind new ones in a segment, and they would outlive a retention that is set afterwards.

**Cost.** Such a batch is stored twice until its first copy expires. One more field in a node's reply, which the release before neither sends nor reads. A restore reads a backup of several shards once more before it writes, and twice if a batch was diverted. That was not timed.

**Since then** [a later copy replaces an earlier one](../../storage/batch-index.md), which has taken the place of this fix.

**Test.** `TestARestoreGivesAResentRequestItsLaterArrival` and `TestASecondRestoreGivesAResentRequestItsLaterArrival` in `internal/cluster/backup`.
