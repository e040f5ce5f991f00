# A keyed request with several indented objects and a `sent_at` is stored line by line

State: fixed

**Found by** the author of [the fix for other such requests](bug-indented-objects-are-fragments.md).

**How it showed.** The body had several indented objects. The request had an `Idempotency-Key`, and either a `sent_at` or some line that has a time when it is read alone. Each line of text was stored as a line, without its object's time and fields.

**Cause.** Earlier releases saved such a request that way, and the old reading was kept so that their retries would have the same batch IDs.

**What failed.** The records were given [the batch IDs of the old reading](bug-keyed-text-keeps-misread-times.md). The retry of a request that a6ec326 had saved was still stored in both forms, as two batches of one ID, with 8 lines and with 2.

**Fix.** [A key never changes how a body is read](../../ingest/one-reading.md). Such a retry that crosses an upgrade is stored in both forms.

**Test.** `TestKeyedIndentedObjectsAreRecords` and `TestAKeyNeverChangesTheReading` in `internal/write/intake`.
