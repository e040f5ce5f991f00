# A flush failed on a segment that a peer had just replaced

State: fixed

**Found by** a test of the archive under faults.

**How it showed.** `admin flush` gave 503 with "there is no such object", though nothing was missing. No 503 of a flush had `Retry-After`.

**Cause.** A slow replica read a segment of the edition that it knew, after an erasure had removed it.

**Fix.** An absent object is no failure while the store has a later edition. The replica reads that, and goes on.

**Test.** `TestASegmentThatAPeerReplacesFailsNoFlush` in `cluster/archive`, and `TestAFailedFlushSaysWhenToRetry`.
