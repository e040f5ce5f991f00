# One host a year ahead makes searches partial and rebuilds slow

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Nearly all searches for the newest errors were partial, and a rebuild's time grew with the square of its size.

**Cause.** A segment's times were one span, so a single line made it overlap every search and every lookup of a batch.

**Fix.** Segments, and [the store's summaries of them](../../storage/fourteen-days.md), keep several separate spans.

**Cost.** Part of the new segment format. A host whose clock is stuck is not helped.

**Test.** `TestSearchesThatCannotMatchReadNextToNothing` in `internal/storage/segment`; `TestLackingIsExactAndReadsLittle` in
`internal/replication/replica`.
