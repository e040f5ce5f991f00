# A replica that has missed a renewal has a moved sender's retry stored twice

State: fixed

**Found by** CI, where `TestABatchThatIsRenewedAfterTheUpgradeShowsItsAlias` failed in one run of 150.

**How it showed.** A batch was stored with no alias, and renewed by one on two of its replicas. The alias moved, and the next retry was stored in the new dataset too.

**Cause.** The gateway judged [whose the batch is](bug-moved-sender-is-taken-for-retry.md) by the first copy that it was shown, which could be the third replica's.

**Fix.** Another sender's copy is only that replica's no. The search goes on until a copy is the sender's own, or the noes speak for every shard that may have one.
The test's replicas also let an older copy replace a later one as they pulled, which real ones never do.

**Cost.** A request that equals another sender's waits for the same answers as one that equals none.

**Test.** `TestAReplicaThatMissedARenewalDoesNotDisownTheBatch` in `write/intake`.
