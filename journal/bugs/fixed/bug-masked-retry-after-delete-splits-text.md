# After a delete and a new mask, a retry gives one line two texts

State: fixed

**Found by** an independent check of clients' records.

**How it showed.** One line of a request was deleted, a mask was added, and the request was sent again while its home was down. A complete search then found 63 lines, and a complete count none.

**Cause.** Any replica of any shard says yes to a batch that a delete lists, with no payload if it has no copy. The gateway stopped at that yes, and so could not [keep the stored text](bug-remasked-retry-splits-count-from-search.md).
Such a yes also made another sender's batch pass for a moved sender's first try, so that its new dataset had 120 of 200 acknowledged lines.

**Fix.** Where the payload is needed, the search goes on until a copy is shown or every shard has spoken. A batch that only a delete's list shows [may still be a first try](bug-old-batch-does-not-show-its-sender.md).

**Cost.** Such a retry gets 503 while no replica of its home can be reached.

**Test.** `TestADeletesListDoesNotGiveABatchAnotherText` and `TestADeletesListDoesNotMakeAnotherSendersBatchAFirstTry` in `write/intake`.
