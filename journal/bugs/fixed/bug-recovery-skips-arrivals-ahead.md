# A shard's recovery skips flushed lines whose arrival lies ahead

State: fixed

**Found by** an independent tester of the operator's tools, in a random run of operations.

**How it showed.** After a dataset's removal and a delete, arrivals are up to 10 s ahead. A shard that lost its disks and had `accept-loss`
within that time came back with 0 of 10 flushed lines, under complete answers.

**Cause.** A recovery passed over each segment whose arrivals were all later than the loss, as one that the replicas must have.

**Fix.** Each replica saves every archived batch that its boundary does not cover, whatever the segment's arrivals.

**What was rejected.** Dating the recovery after the latest arrival. Its boundary would lie ahead, and could cover new writes that the archive lacks.

**Cost.** A replica that recovers late, and not from a fellow, also reads the hot segments that were uploaded since the loss.

**Test.** `TestARecoveryTakesInBatchesWhoseArrivalLiesAhead` in `internal/cluster/archive/recover_test.go`.
