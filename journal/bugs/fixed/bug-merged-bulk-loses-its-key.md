# A `_bulk` request that includes refused documents is stored again if it is retried elsewhere

State: fixed

**Found by** an independent tester of [the fix for rebatched retries](bug-bulk-retry-rebatched.md), which caused it.

**How it showed.** A request was refused. The sender sent its documents again with new ones, lost the reply, and sent those same bytes to another gateway.
The new documents were stored twice, and one that had been deleted in between came back.

**Cause.** The first gateway leaves out the documents that it has finished from the refusal, so the rest need other batch IDs. Nothing was stored under the request's own key,
which was all that another gateway knew.

**Fix.** Once those documents are saved, and before it writes the rest, the gateway [tells the others](bug-retry-at-another-gateway.md) which ones it leaves out (`intake/merges.go`). The controller keeps that for gateways that start later.
Any gateway then makes the same batches of the retry, even if the first has been killed. It stops trusting the notice after an accepted loss, an hour, or half the retention, since the documents may be gone by then.

**What was weighed.** Writing the request under its own key, with the finished documents blank: one ID would name two batches, and replicas could answer differently for good.
Answering 429 for the new items alone: some senders drop such items.

**What stays.** A retry after that hour, or at a gateway that [control could not tell](../undecidable/bug-refusal-is-out-of-reach.md).

**Cost.** Such a request waits for one round trip through control, and at most 0.5 s.

**Test.** `TestAnIdenticalRetryOfAMergedBulkIsStoredOnceAtAnotherGateway`, `TestAMergeIsNotTrustedOnceItsDocumentsMayBeGone` and `TestDocumentsAreStoredOnceWhereverTheyAreRetried` in `internal/write/intake`.
