# The dry run of a retention counts lines that were deleted

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** With 30 of 100 lines deleted, `admin retention 1s` said that it would delete 100.

**Cause.** A deleted line keeps its place in its batch, and the nodes added up the sizes of batches.

**Fix.** They take off each batch's deleted lines. A node looks for those in at most 65,536 batches of a shard's wholly expired segments, so that it answers in time. Past that the figure errs on the high side.

**Cost.** The dry run reads the batch tables of segments that a delete's range touches.

**Test.** `TestDeletedLinesAreNotCountedByArrival` in `internal/storage/store`.
