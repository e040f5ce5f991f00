# Each chunk of a large request is judged alone for whose it is

State: fixed

**Found by** an independent test of [a 409 for a batch that does not show its sender](bug-old-batch-does-not-show-its-sender.md), which was later undone. In 0.3.2 the same request got 200, and its later chunks were not stored.

**How it showed.** A delete took the marks from the later chunks of a stored request, and an alias moved. Another sender's equal request got 409 with 285,396 of its 500,000 lines saved, and a new key repeated those. A true retry got 409 too, though its first chunk had just shown its mark.

**Cause.** Each chunk was judged alone, and by whichever one of its batches a replica showed.

**Fix.** A request remembers whose its batches in each dataset were, and that settles the chunks that do not show it.

**What failed.** Asking for a chunk's batches one by one, to find a mark. Beside a slow node that took longer than the request had, so a true retry got 503 each time. Taking such a batch only as a last resort let a retry replace another sender's mark, whose own retry was then stored twice. An independent test found both. Undoing them was checked on real processes, and has no test in the project.

**What is left.** If nothing remains of the first chunks, and only a delete's list of a later one, that chunk counts as a retry. And [a later batch settles nothing for an earlier one](bug-first-batch-hides-other-sender.md).

**Test.** `TestAnEarlierChunkShowsWhoseTheLaterOnesAre` and `TestAnyBatchOfAChunkShowsThatItIsARetry` in `write/intake`.
