# A value with Lucene's backslashes finds nothing

State: fixed

**Found by** an independent test of searches.

**How it showed.** `host:web\-17` gives a complete and empty answer, with only a hint.

**Cause.** The backslash is searched for as text.

**Fix.** [A new query is refused](../../queries/ambiguous-queries.md) if each backslash of an unquoted word could be an escape. The error has the value in quotes. A Windows path has a drive, or a backslash before a letter, and stays text.

**Cost.** Pasted text such as `\"a\"` needs quotes.

**Test.** `TestAnAmbiguousQueryIsRefusedWithOneThatFindsItsLine` in `internal/read/search`, and `ambiguous_test.go` in `internal/model/query/syntax`.
