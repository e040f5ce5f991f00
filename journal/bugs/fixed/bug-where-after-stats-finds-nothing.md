# Some filters after `stats` found nothing

State: fixed

**Found by** an independent test of queries.

**How it shows.** These were complete and empty, so an alert on one never fired: `stats last(took) as t | where t>0.5` over durations, `stats max(time) as t | where t>1700000000`, and `stats count() by level | where level:critical`. Only the last had a hint.

**Cause.** `first`, `last` and the times keep their text, and a comparison matches only its own kind. A row has the stored level, and not the sender's word for it.

**Fix.** A filter on rows that cannot see what it asks about is refused. `query.ComparedColumns` watches the rows, and refuses a comparison that read none of a column's values while some were amounts or times, if those rows' fate hung on it and no other row matched. That is one rule for `first`, `last`, `values`, times and groups. `level:critical` is refused as [ambiguous](../../queries/ambiguous-queries.md) where only the stored level is left.

**Cost.** A stored alert with such a comparison now raises `AlertRuleFailing`. One with such a level keeps its meaning, since it may test other levels too. A column with values of both kinds is compared as lines are: each comparison reads its own kind.

**Wrong guesses.** The first plan was to widen `t>0.5` to `t>0.5 OR t>0.5s` in the parser. That does nothing for a time, or for a duration against bare numbers. The first try refused nothing, because the gateway drops rows that fail a first `where` before the stage sees them. The second refused too much, as an independent test found: `where metric:=latency v>500ms` failed whenever the range had only other metrics, and so did the page's own filter for rows with no amount. The naive evaluator of random pipelines failed once before it was taught the refusal, which it now demands exactly.

**Tests.** `TestAFilterAfterStatsFindsItsRowOrIsRefused` in `internal/read/search`, and `TestAStoredFilterOnALostLevelKeepsItsMeaning` in `internal/model/query/syntax`.
