# `level:warning` finds no line that was sent with that level

State: fixed

**Found by** an independent tester of parsing and queries. [The first fix](bug-typed-queries-get-no-hint.md) only gave a hint.

**How it showed.** A line sent with `"level":"warning"` is stored as `warn`. `level:warning` was complete without it, and `NOT level:warning` kept it.

**Cause.** Ingest rewrites a level, and a query did not.

**Fix.** The gateway sends the nodes a query that also names the stored word. Nodes of every release read that alike, and a page's cursor stays bound to the typed text.
`warning`, `err` and `W` are forms of the usual word, and find all of its lines. `critical` and `notice` are not, so they test `level_original`, and [the level's other names](bug-critical-misses-severity.md).

**Rejected by reasoning.** A new meaning in the parser would give mixed answers during an upgrade. Editing the typed text would change how `and` and `not` beside the filter are read.

**Cost.** These queries change their meaning, in a delete and an alert too. Until every gateway is upgraded, the older ones give the narrow answer and the hint.

**Test.** `TestALevelIsFoundAsItWasSent` in `internal/model/query/syntax` and in `internal/read/search`, and `TestATailFindsALevelAsItWasSent` there.
