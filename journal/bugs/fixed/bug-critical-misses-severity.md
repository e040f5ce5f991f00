# `level:critical` misses a line that was sent with that severity

State: fixed

**Found by** a review of the documented limits.

**How it showed.** `{"severity":"CRITICAL"}` is stored with the level `fatal`. `level:critical` was complete without it, and the rule that drops `-level:(error OR critical)` dropped it.

**Cause.** The filter looked for the sender's word only in `level_original`. Ingest leaves it under its own name, unless that is `level`.

**Fix.** The filter also takes a `fatal` line that has the word under any name for a level. Ingest and queries share that list.
A stored delete is spelled out, so it keeps its meaning. A rule is stored as typed, so it takes no more lines than before, and a drop also needs the search's reading to match.
That divides a request otherwise, so until cluster version 5 a keyed request is first divided as an earlier gateway would.
After `stats` or `fields` only the stored level may be left, so a filter there gets the hint.

**Rejected by reasoning.** With the search's reading alone, an upgrade would make `level:critical` drop or route more lines, and `-level:critical` mask fewer.

**Cost.** Such a filter has 25 terms and not 2, so a delete can have 40 of them. A rule with it still does not take these lines.

**Test.** `TestALevelIsFoundUnderTheNameThatItWasSentWith` in `internal/read/search`, `TestARuleDropsNoLineThatItsSearchSpares` and `TestARetryCrossesTheSparingOfASeverity`.
