# A pattern's query gets HTTP 400 if its text closes a slash or quote of the search

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With `q=/data` and the line `copied 3 / 5 files to /data`, the pattern's `query` was read as an expression from one slash to the other, and refused.

**Cause.** The spelling of `q` before a pattern is checked once for all patterns, and that was done with a pattern of letters.

**Fix.** The trial pattern has every character that could close something. Such a `q` is then spelled with quotes.

**Cost.** None.

**Test.** `TestAPatternsQueryIsNotClosedByItsOwnText` in `internal/read/search`.
