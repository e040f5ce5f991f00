# Pasted JSON does not find the record that it came from

State: open

**Found by** an independent test of searches.

**How it shows.** `{"id":42,"name":"ann"}` finds no line, in a complete answer with no hint, though a record has that object.

**Cause.** Ingest flattens a record into fields and keeps no text, while the query looks for text.

**What remains.** No fix was tried. The parser could also match the object's members as fields, but stored rules and deletes must keep their meaning.

**Test.** `TestPastedJSONFindsItsRecord` in `internal/read/search` is expected to fail.
