# A retry is stored twice if the gateway that knows of its first try is out of reach

State: undecidable

**Found by** the author of the fix for [retries at another gateway](../fixed/bug-retry-at-another-gateway.md).

**How it shows.** Lines are stored twice in these cases. None is lost.

| first try | retry |
| --- | --- |
| An unkeyed request with coarse times is refused, and stored all the same | Its gateway has been killed. Or it goes to another gateway while control, or the first gateway, cannot be reached |
| A `_bulk` request with `_id`s is refused, and stored all the same | It is batched differently, and the first gateway has stopped or cannot be reached |
| A `_bulk` request with `_id`s is saved, and its reply is lost | It is batched differently |
| A `_bulk` request [mixes refused documents with new ones](../fixed/bug-merged-bulk-loses-its-key.md), and its reply is lost | It comes over an hour later, or at a gateway that control could not tell of the first |

**Cause.** What tells a retry from a new request is in one gateway's memory. The store knows batches, and not refusals or documents.

**What is fixed.** A request with precise times [is its own key](../../ingest/own-keys.md), and needs no gateway's memory.

**The two histories.** A gateway must redeem its own refusals while it is cut off from control and from the others. Take one that refuses a request and dies, and one that refuses it, is cut off, acknowledges an equal
request with the same batches, and dies. Control and the other gateways have heard the same from both. The next equal request must be stored anew only in the second case.
Likewise, a document in another batch may be a retry or a second event, since a repeated `_id` replaces no line.

**What failed.** A gateway also kept each refusal in a file, which it removed before it used the refusal, and read back after a restart within the same boot. On real processes:

| case | meant | stored without the files | with them |
| --- | --- | --- | --- |
| The gateway is killed, and is back before the retry | 1 | 2 | 1 |
| The retry goes to another while it is down | 1 | 2 | 2 |
| It is killed 26 s into a stall of the nodes, with 100 senders that retry | 100 | 200 | 161 |
| Its directory is put back from a copy made between a refusal and its retry, and an equal request follows | 2 | 2 | 1 |

Most refusals are in use by a retry at the moment of a kill, so the files saved a minority. And the last row is a lost line, from a directory that until now could be copied freely. It was not kept.

The replicas see every redemption, so they could arbitrate, with a durable claim for each refused batch. Documents would need [an index by `_id`](../fixed/bug-bulk-retry-rebatched.md). Both change the stored format for a rare repeat, and neither was built.

**Safe behaviour.** The lines are stored twice.

**Test.** `TestAPreciseRequestOutlivesTheGatewayThatRefusedIt` and `TestACoarseRetryThatNoGatewayKnowsOfIsStoredTwice` in `internal/write/intake`.
