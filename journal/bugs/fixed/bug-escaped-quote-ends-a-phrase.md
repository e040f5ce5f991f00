# A quoted query with `\"~0` in it is refused

State: fixed

**Found by** the parser's fuzzer.

**How it showed.** `"0\"~0"` got 400 as another tool's syntax, though it is our own spelling of the text `0"~0`.

**Cause.** The check for a number after a phrase took an escaped quote for the phrase's end.

**Fix.** It passes over escapes.

**Cost.** None.

**Test.** `FuzzParse` in `internal/model/query/syntax`, with that input.
