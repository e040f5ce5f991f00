# After a node gets a new disk, a tail drops all of a shard's new lines

State: fixed

**Found by** an independent tester of reads.

**How it showed.** One sender's lines were dated two hours ahead, and the reader was away during a rolling restart with one new
disk. The tail then skipped that shard's lines on a healthy cluster.

**Cause.** Forgotten batches are known by a prefix of a log and a span of timestamps. No replica remembered that log, so the span
alone decided, for ever, and the batch dated ahead had stretched it over the present.

**Fix.** Batches dated ahead stay listed until their time has come, and any that do not fit have a span of their own. A prefix
that no replica remembers is replaced by the end of a log that the tail has read after a barrier, which has every saved batch.
That waits 30 s from the last forgetting, and is [only for batches that two replicas held](bug-tail-repeats-after-node-returns.md). Batches from before the tail began
are known by their arrival, so old lines dated ahead do not show on a rebuilt replica either.

**Cost.** Cursors have a second version; the first is still read.

**Test.** `TestATailRecoversFromALogThatNobodyRemembers` and `TestARebuiltReplicaShowsNothingFromBeforeTheTail` in
`internal/read/explore/forget_test.go`.
