# A keyed request with several indented objects and a `sent_at` is stored line by line

State: open

**Found by** the author of [the fix for other such requests](bug-indented-objects-are-fragments.md).

**How it shows.** The body has several indented objects. The request has an `Idempotency-Key`, and either a `sent_at` or some line that has a time when it is read alone. Each line of text is stored as a line, without its object's time and fields.

**Cause.** Earlier releases saved such a request that way. A gateway cannot tell a new request from the retry of one of those, and the records would have other batch IDs than the lines.
So the retry would be stored in both forms. A keyed request that every earlier release refused, for having no time, is read as records.

**What was tried.** With the new reading for every request, the retry of one that 1df2c7c had saved was stored again, as records.
The records were then given [the batch IDs of the old reading](bug-keyed-text-keeps-misread-times.md). The retry of a request that a6ec326 had saved was still stored in both forms, now as two batches of one ID, with 8 lines and with 2. Neither was kept.

**Left to try.** Ask the shard whether it holds the batch of the old reading. Replicas have no such request, and the answer would not hold while an old gateway still runs.
Or have the cluster record when its last old gateway left, and read anew only the requests whose `sent_at` is later. Neither was built.

**Test.** `TestKeyedIndentedObjectsWithSentAtAreRecords` in `internal/write/intake`. `TestKeyedIndentedObjectsThatEarlierReleasesSavedKeepTheirLines` holds the old reading in place.
