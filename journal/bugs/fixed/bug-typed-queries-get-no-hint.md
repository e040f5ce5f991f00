# `level:warning`, `a=b&&c=d` and other typed queries are complete and wrong, with no hint

State: fixed

**Found by** an independent tester of parsing and queries.

**How it showed.** 31 queries in the habits of LogQL, Lucene, SQL and grep gave a complete answer that was not the one meant, with no hint and
no refusal. `level:warning` missed a line that was sent with that level, and `NOT level:warning` kept it.

**Cause.** Nothing compared a filter on `level` with the spellings that ingest rewrites. Habits were looked for only in a term that was read as a
leaf, so the value after `=` was never judged, nor was anything that takes in a filter's name. A hint whose query did not parse was dropped.

**Fix.** Each of these gets a hint. Levels are judged by ingest's own table, the value after `=` and `!=` is judged as the one after `:` is, and
a second list of habits is tried before each term is read. A reading that we cannot spell gets a hint with no query.

The parser gave no query a new meaning, and levels are now [widened at the gateway](bug-level-as-sent-finds-nothing.md). Nodes parse the query too, so a new meaning would give a mixed answer, marked complete, during an upgrade.
Nor do these mean only one thing: `a=b&&c=d` may be pasted from a shell command, and `level:notice` read as `level:info` would select, or under
`NOT` drop, every other `info` line.

**Cost.** The engineer must follow the hint to get the lines. Pasted text such as `a=1, b=2` still finds its line, but now has a hint beside it.
Parsing a usual query with its hints took 0.06 ms before and 0.13 ms after, in one short run of `BenchmarkParse` on a busy machine.

**Test.** `TestOtherToolsHabitsGetAHint`, `TestPlainQueriesGetNoHint` and `TestALevelThatIngestRewritesGetsAHint` in `internal/model/query/syntax`;
`TestALevelIsFoundAsItWasSent` in `internal/read/search`.
