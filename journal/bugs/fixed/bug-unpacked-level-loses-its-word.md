# A level that a stage unpacks loses its word

State: fixed

**Found by** reading the stages, while testing [the fix for filters on rows](bug-where-after-stats-finds-nothing.md).

**How it showed.** `json payload | where level:critical` missed a line that has no level of its own, and `{"level":"critical"}` in `payload`. `level:fatal` finds it.

**Cause.** A stage stored a level as its usual word, as ingest does, but made no `level_original`.

**First fix.** The filter is refused after an `extract` or a `rename` that names the level. That would be wrong for `json` and `logfmt`: they seldom make a level, and the filter after them is right for the lines that came with one.

**Fix.** A `json` or `logfmt` stage that gives a line its level also makes `level_original`, if the plan has a flag. A gateway sets the flag from cluster version 6. An earlier node cannot decode such a plan, so no answer mixes the two meanings. A new delete records the flag as language 3, and an older delete keeps its meaning.

**Options.** The parser could set the flag, and old text could clear it. But rules at ingest are stored as text too, with no language, and a drop rule would then have taken more lines after an upgrade. So a parsed plan lacks the flag.

**Limit.** A rule's stages make no `level_original`.

**Tests.** `TestALevelThatAStageUnpackedIsFoundAsItWasSent` in `internal/model/query/syntax`, `TestOnlyANewRuleSeesTheLevelThatAStageUnpacked` in `internal/model/deletion`, and `TestStagesKeepASentLevelOnlyOnceEveryNodeCan` in `internal/read/search`.
