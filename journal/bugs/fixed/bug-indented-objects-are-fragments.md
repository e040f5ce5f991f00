# Several indented objects in one request are stored line by line

State: fixed

**Found by** an independent tester of the parser, as a lead.

**How it showed.** Three objects, as `jq` prints them, were posted to `/api/v1/ingest`. The reply was `{"accepted":51}`, and no line had their times or fields.

**Cause.** An indented document was recognised only if it was the whole body.

**Fix.** Each is read whole, also among JSON lines, until the body has a line that is not JSON. So a text log that prints an object is read as before.

**Cost.** JSON lines pay a test of their last byte.

**Test.** `TestSeveralIndentedObjectsAreTheirRecords` and `TestKeyedIndentedObjectsAreRecords` in `internal/write/intake`.
