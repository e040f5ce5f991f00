# A value with Lucene's backslashes finds nothing

State: open

**Found by** an independent test of searches.

**How it shows.** `host:web\-17` gives a complete and empty answer, with only a hint.

**Cause.** The backslash is searched for as text.

**What remains.** No fix was tried. Reading it as an escape would change the meaning of stored rules and deletes, and of Windows paths.

**Test.** `TestLucenesBackslashesFindTheirValue` in `internal/read/search` is expected to fail.
