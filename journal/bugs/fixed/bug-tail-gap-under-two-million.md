# A tail that is one million lines behind skips them all

State: fixed

**Found by** an independent tester of reads.

**How it showed.** After 3,000 one-line requests and a million lines in large ones, a resumed tail announced that it was too far
behind.

**Cause.** The lag was estimated by sharing a segment's lines equally among its batches.

**Fix.** When the estimate passes the limit, the batches of the segment that the tail is in are counted before it jumps.

**Cost.** A listing of up to 65,536 batches in each round of a tail that seems that far behind.

**Test.** `TestLagIsCountedInLinesNotBatches` in `internal/read/explore/tail_job_test.go`.
