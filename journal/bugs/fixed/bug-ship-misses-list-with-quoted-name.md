# `ship` misses the records of a long indented list whose name has a quote in it

State: fixed

**Found by** a fixer who tried a tester's lead on long JSON documents: 11 shapes in 5 styles, through `ship` and over HTTP. None lost any text.

**How it showed.** In Jackson's style, 4,000 records under the name `"my \"odd\" key"` were stored as 1,311 lines of text, without their times and fields.

**Cause.** The pattern for [the list's opening](bug-ship-tears-long-indented-list.md) ended a name at any quote.

**Fix.** It passes over escapes.

**Limits.** These are no lists by the documented rules, and are still stored as text or as one record: a document with line breaks and no indentation in a file, records that are an object's members,
an array that ends within a long document's first MiB, and an array beside other members on one line or over HTTP.

**Test.** `TestALongIndentedListIsItsRecords` in `internal/write/ship/parse`.
