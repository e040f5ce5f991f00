# A `_bulk` retry is stored twice if the sender batches it differently

State: open

**Found by** an independent tester of the connectors.

**How it showed.** Nodes stalled for 25 s. A request of 100 documents, each with an `_id` and a time, got 503 and was stored all the same. It was retried in two halves, and a complete search gave 200 lines.

**Cause.** A request's key is its whole body, and the store knows batches, not documents.

**Fix.** None yet. These designs were worked through, and none was built:

| design | why not |
| --- | --- |
| One batch for each document, named by its `_id` | A line's ID also breaks ties between equal timestamps. An ID that depends only on the document cannot keep the order sent, and Beats' millisecond times tie all the time. Each line would also cost what a batch does |
| Send each document to the shard that its `_id` picks, and let replicas drop repeats | Replicas take batches in different orders, so they would keep different copies, and a line's ID would change between answers |
| Search for the IDs before writing | Every request becomes a search of every shard, and still misses a first copy that is in flight |
| Remember refused documents at the gateway, and leave them out of the retry | The first copy must then be finished, so its batches must be kept. An outage refuses gigabytes, and a retry at another gateway would still repeat |

What would work is an agreed register from document to line, one for each shard. That is a new kind of state, with its own replication and expiry.

**Test.** `TestABulkRetryInOtherBatchesIsStoredOnce` in `internal/write/intake`, which is expected to fail.
