# A pair in a pushed line's text splits its stream's series

State: fixed

**Found by** an independent test of LogQL.

**How it showed.** Twenty lines of one stream each said another `host=dbN`. `count_over_time(…) > 10` saw twenty series of 1, and never fired.

**Cause.** Any stored field in the list of stream labels counted as one, even if ingest had read it from the text.

**Fix.** A series has such a field only if it [was pushed as a label](../../queries/pushed-labels.md), or the query names or parses it.

**Cost.** A dashboard that relied on the split needs `by`.

**Test.** `TestAPairInTheTextDoesNotSplitASeries` in `internal/read/loki`.
