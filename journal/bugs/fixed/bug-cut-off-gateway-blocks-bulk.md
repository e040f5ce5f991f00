# A gateway that is cut off from the nodes makes the others refuse its `_bulk` retries

State: fixed

**Found by** an independent tester of the fix for [retries at another gateway](bug-retry-at-another-gateway.md).

**How it showed.** A gateway lost its way to the nodes, but not to control, and refused a `_bulk` request. A healthy gateway then refused every request with one of those documents, 11 times of 11.

**Cause.** The healthy gateway asks the holder to finish the refused write, and took its failure for the cluster's. Each question also made the holder keep the write for longer.

**Fix.** A holder that has not reached the nodes within 4 s says so. If the asker reached them before and after, it treats the holder as dead, and saves the documents anew. Otherwise it asks again, since the nodes may return to both.
A write that fails in another way is no longer renewed by a question, so that refusal ends within 10 minutes.

**Cost.** Such a retry waits 4 s, and [repeats](../undecidable/bug-refusal-is-out-of-reach.md) those documents that the first try had stored.

**Test.** `internal/write/intake/cut_off_test.go`.
