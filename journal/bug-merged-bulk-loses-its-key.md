# A `_bulk` request that includes refused documents is stored again if it is retried elsewhere

State: open

**Found by** an independent tester of [the fix for rebatched retries](bug-bulk-retry-rebatched.md), which caused it.

**How it showed.** A request was refused. The sender sent its documents again with new ones, lost the reply, and sent those same bytes to another gateway.
The new documents were stored twice, and one that had been deleted in between came back.

**Cause.** The first gateway leaves out the documents that it has finished from the refusal, so the rest need other batch IDs. Nothing is stored under the request's own key,
which is all that another gateway knows.

**Why the fix that caused it stays.** It takes a rebatched retry, a lost reply and another gateway, or a restart. Before, the rebatched retry alone repeated lines.

**What a fix needs.** Writing the request under its own key, with the finished documents blank, was weighed and not built. One ID would then name two batches, and replicas
could answer differently for good. The gateways would have to [share their refusals](bug-retry-at-another-gateway.md).

**Test.** `TestAnIdenticalRetryOfAMergedBulkIsStoredOnceAtAnotherGateway` in `internal/write/intake`.
