# Pasted JSON does not find the record that it came from

State: fixed

**Found by** an independent test of searches.

**How it showed.** `{"id":42,"name":"ann"}` finds no line, in a complete answer with no hint, though a record has that object.

**Cause.** Ingest flattens a record into fields and keeps no text, while the query looks for text.

**Fix.** [A new query is refused](../../queries/ambiguous-queries.md) if a term is a JSON object, or some members of one. The error offers the members as filters.

**Cost.** A pasted line of text that has an object in it needs quotes.

**Test.** `TestAnAmbiguousQueryIsRefusedWithOneThatFindsItsLine` in `internal/read/search`, and `ambiguous_test.go` in `internal/model/query/syntax`.
