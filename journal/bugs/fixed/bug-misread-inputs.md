# Times, levels and wrapped records are misread, and differently by each route

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** `level:error` missed lines sent through the Collector with our own configuration, and a duration named `time` put a line in 1977.
`service=payments` was silently another question.

**Cause.** The rules for text lived in `ship` alone, as a list of layouts, and each protocol had its own for records.

**Fix.** One [line parser](../../ingest/line-parser.md) and one set of [record rules](../../ingest/record-rules.md) serve every route. [Familiar syntax](../../queries/query-matching.md) is
understood, or refused with our spelling.

**Cost.** Some lines are stored differently, and some queries change their meaning. The changelog lists both.

**Test.** `TestOnACluster` in `internal/testing/cases`; `TestEveryProtocolGivesTheSameLine` in `internal/write/intake`;
`TestQueriesAsEngineersTypeThem` in `internal/model/query/syntax`.
