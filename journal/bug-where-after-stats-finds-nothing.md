# Some filters after `stats` find nothing

State: open

**Found by** an independent test of queries.

**How it shows.** These are complete and empty, so an alert on one never fires: `stats last(took) as t | where t>0.5` over durations, `stats max(time) as t | where t>1700000000`, and `stats count() by level | where level:critical`. Only the last has a hint.

**Cause.** `first`, `last` and the times keep their text, and a comparison matches only its own kind. A row has the stored level, and not the sender's word for it.

**Left to try.** Nothing has been tried. The parser knows that a column is a time, and could refuse a number there, once stored alerts are provided for. For `first` and `last` only the values can tell.

**Test.** `TestAFilterAfterStatsFindsItsRow` in `internal/read/search`.
