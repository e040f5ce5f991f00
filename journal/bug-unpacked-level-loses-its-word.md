# A level that a stage unpacks loses its word

State: open

**Found by** reading the stages, while testing [the fix for filters on rows](bug-where-after-stats-finds-nothing.md).

**How it shows.** `json payload | where level:critical` misses a line that has no level of its own, and `{"level":"critical"}` in `payload`. `level:fatal` finds it.

**Cause.** A stage stores a level as its usual word, as ingest does, but makes no `level_original`.

**Partly fixed.** The filter is refused after an `extract` or a `rename` that names the level. The same was weighed for `json` and `logfmt`, but they seldom make a level, and the filter after them is right for the lines that came with one.

**Left to try.** The stages could make `level_original`. A stored delete with such a filter would then take lines that it had spared, so the plan needs a flag for it, and a new cluster version.

**Test.** `TestALevelThatAStageUnpackedIsFoundAsItWasSent` in `internal/model/query/syntax` is expected to fail.
