# A tail skips a request that was saved just before it began, expired, and was saved again

State: fixed

**Found by** an independent tester of tails.

**How it showed.** With a retention of 20 s, a keyed request expired and was sent again. A search had its lines. A tail that began just after the first copy showed none of them, and no gap.

**Cause.** A tail lists the last batches that it jumps over, so that other replicas do not send them. The entry outlived the batch.

**Fix.** Under a retention, such an entry hides only a copy that arrived before the tail began. The request `Tail` carries that time.

**Cost.** After a late start or a jump, another replica may supply some of the lines that the gap covered. None has been shown before.

**Test.** `TestABatchFromBeforeTheTailIsShownIfItExpiresAndIsSavedAgain` in `internal/read/explore`.
