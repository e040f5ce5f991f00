# Two columns were compared as a column and some text

State: fixed

**Found by** an independent test of queries.

**How it showed.** After `stats count() if (started) as began, count() if (finished) as ended by job`, `where began!=ended` kept every row and `where began==ended` none, with no hint.

**Cause.** The parser refused a comparison of two names only for `<` and `>`, where a word cannot be a value.

**Fix.** An equality on rows is refused as [ambiguous](../../queries/ambiguous-queries.md) if its unquoted value names another column of the same sort: both are results, or both are groups. `level=error` beside a result called `error` still tests for the text. On lines the parser cannot know the names, so nothing changes there.

**Test.** `TestAFilterAfterStatsFindsItsRowOrIsRefused` in `internal/read/search`.
