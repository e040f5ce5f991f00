# A restore gives a request that was sent again its first arrival, so its lines go early

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** With a retention of 30 s, a keyed request was saved, backed up, and sent again after it had expired. That backup and a later one went into a new cluster, which was then given the same retention.
The lines went at once there, while the first cluster still had them.

**Cause.** The two backups have one batch with two arrivals, and a shard keeps the first copy that it gets.

**Fix.** A restore already asks each shard which batches it has, and now learns their arrivals too. If the home has an earlier copy, the gateway diverts the batch to the next shard, as it does a sender's. A cluster of one shard has no other,
so there the command reads the backups through first, and writes only the latest copy. Two commands into one shard [still keep the first](bug-outlived-copy-has-nowhere-to-go.md).

**What failed.** Going by the earlier arrival in a replica's confirmation, as ingest does. A replica gives it only once there is a horizon.

**What was weighed.** Restoring the newest backup first is simpler, but it puts old lines behind new ones in a segment, and they would outlive a retention that is set afterwards.

**Cost.** Such a batch is stored twice until its first copy expires. One more field in a node's reply, which the release before neither sends nor reads. A restore into one shard reads its backups up to three times.

**Test.** `TestARestoreGivesAResentRequestItsLaterArrival`, `TestASecondRestoreGivesAResentRequestItsLaterArrival` and `TestEveryEarlierCopyOfABatchIsSuperseded` in `internal/cluster/backup`.
