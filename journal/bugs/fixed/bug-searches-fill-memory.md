# Legal searches made nodes and gateways run out of memory

State: fixed

**Found by** independent testers of reads.

**How it showed.** Under 1.5 GiB, a dozen searches with many expressions or wildcards killed every node, and so did 32 searches over long
lines that overlap in time. 32 lists of values with a `prefix` of 1 MB killed a gateway of 240 shards.

**Cause.** Bounds counted things and not bytes. The second engine passed the testers' first three cases, but kept the mistake:

- The cache of plans did not count a query's own size, and `/^\pL{990}$/` took 17 MB.
- One query kept up to 57 MB of automata, with no bound over all queries.
- A scan read ahead 2 MiB in each of any number of segments, and judged that by the average line. Long lines among short ones could make it the whole segment.
- A gateway copied a request's parameters, and a second pass's values, for each shard outside its pool. So it did a fine histogram's replies.

**Fix.** Plans, automata and lines that are read ahead each have a budget in bytes for the whole node. Past it they are dropped and made
again, so nothing is refused. A segment records how many rows are safe to read together, whichever they are. A gateway limits `by`, `field`
and `prefix`, and reserves the copies and the expected replies at admission.

**Cost.** Searches past a budget are slower. So are searches of a segment that has many lines of hundreds of kilobytes. A `by` or `field`
of over 1 KiB, or a `prefix` of over 32 KiB, gets 400.

**Test.** `internal/read/serve/memory_test.go`; `TestLongLinesAmongShortOnesAreReadFewAtATime` and `TestAScanOfOverlappingSegmentsHoldsLittle` in
`internal/storage/segment/growth_test.go`; `TestAQueryTakesNoMoreMemoryThanItSays` and `TestKeptAutomataShareOneBound` in
`internal/model/query/syntax/cost_test.go`; `internal/read/search/params_test.go`.
