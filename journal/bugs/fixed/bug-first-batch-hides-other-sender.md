# A request's first batch can hide that it is another sender's

State: fixed

**Found by** an independent test of retries. 0.3.2 has it too, with no warning.

**How it shows.** Two senders share a key and a body of over 4,096 lines. The first writes to a dataset by its name, and a delete takes the first and last line of its first batch. An alias then moves off that dataset, and the second sends by it. It gets 200, and its new dataset has none of its 20,000 lines, or 231,931 of 500,000. The gateway logs a warning.

**Cause.** `Writer.Stored` judges by the one batch that a replica shows, and one that [shows no sender](bug-old-batch-does-not-show-its-sender.md) counts as this one's. The later batches still have the first sender's mark, so the evidence could decide.

**What failed.** Refusing with 409 met true retries. Asking for the batches one by one [stalled true retries beside a slow node](bug-conflict-saves-part.md), and looked only for this sender's mark.

**An idea that was not needed.** Ask for all of a chunk's batches at once, and let any other sender's mark decide. A later chunk's mark would also need a pass over the whole request before its first chunk is saved.

**Fix.** No gateway asks whose a batch is any more. A request's [receipt](../../ingest/retry-receipts.md) is named by its sender's own words, so the second sender finds none, and its lines are stored.

**Test.** `TestALaterBatchShowsThatARequestIsAnotherSenders` and `TestAMovedSendersRequestIsStoredThoughAnothersEqualOneIsDeleted` in `write/intake`.
