# A `_bulk` retry is stored twice if the sender batches it differently

State: fixed

**Found by** an independent tester of the connectors.

**How it showed.** Nodes stalled for 25 s. A request of 100 documents, each with an `_id` and a time, got 503 and was stored all the same. It was retried in two halves, and a complete search gave 200 lines.

**Cause.** A request's key is its whole body, and the store knows batches, not documents.

**Fix.** The gateway keeps the writes of a refused request, with their documents (`intake/unconfirmed.go`). A later request that has one of those documents first makes that very write again, which
stores nothing twice, and then writes only its other documents. A document is left out only after a batch with an equal one has just been confirmed, so neither a wrong guess nor forgetting can lose a line.

A write that no node was sent is not kept. That is most of what an outage or an overload refuses, and finishing it would store documents whose retry may go elsewhere.

**What stays.** A differently batched retry still repeats lines [after a lost reply or a restart](../undecidable/bug-refusal-is-out-of-reach.md), or past 64 MiB of such refusals.
Later fixes cover [other gateways](bug-retry-at-another-gateway.md), and a request that [mixes refused documents with new ones](bug-merged-bulk-loses-its-key.md).

**What was weighed.**

| design | why not |
| --- | --- |
| One batch for each document, named by its `_id` | A line's ID also breaks ties between equal timestamps. An ID that depends only on the document cannot keep the order sent, and Beats' millisecond times tie all the time. Each line would also cost what a batch does |
| Cut batches where the documents' content says | A retry's own ends cut two of those batches, and a shuffled retry all of them. Every small request would become several batches |
| Send each document to the shard that its `_id` picks, and let replicas drop repeats | Replicas take batches in different orders, so they would keep different copies, and a line's ID would change between answers |
| Search for the IDs before writing | Every request becomes a search of every shard, and still misses a first copy that is in flight |
| Keep only hashes of documents once their write is finished | A loss that was accepted in between would go unseen |

**Cost.** Up to 64 MiB at a gateway. A refused request is decoded twice. While any write is kept, each document with an `_id` is hashed, and each part of a retry sends the whole first write again.
If a write was sent and not stored, and the parts of its retry go to different gateways, finishing it now repeats the other gateways' parts.

**Test.** `TestABulkRetryInOtherBatchesIsStoredOnce`, `TestDocumentsAreStoredOnceHoweverTheyAreRetried` and the others in `internal/write/intake/rebatched_test.go`.
