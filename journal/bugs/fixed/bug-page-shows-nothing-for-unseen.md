# The page shows what it could not see as nothing

State: fixed

**Found by** an independent test of the page in Chromium, beside the API.

| how it showed | cause | fix |
| --- | --- | --- |
| "No line matches", "No value stands out" and "At least 0 lines" stood beside a failure | An empty list was taken for an answer | Those take a complete one |
| A new version did not stand out | Only 16 fields were compared | All are, the matching lines' first |
| One stray old line made routine errors surge | The logs were taken to begin at their oldest line | They begin at the fourth line from the earlier range's start, unless lines are so few that chance explains the silence |
| An unfinished step read as a recovery | It was drawn like the others | It is hollow, and its row says so |
| 500 sorted lines of 3,000 were exported as whole | `more` was not read | The name has `PARTIAL`, unless the query has its own limit |
| Every row was new beside a time before the logs | Nothing was taken as a measured 0 | No change is shown beside a range with no result |
| Cold lines needed 67 s, and 30 s were offered, or no wait at all | The wait was fixed | Lines, chart, patterns and statistics offer what the shards ask for, and the chart gives the size |
| Patterns failed on a query with a subquery | They always asked for a comparison | They go by trends there. Values are still compared |
| A typed `10:00` could fall on another day | The day came from one machine's clock | The cluster is asked. Failing that, the browser and the gateway must agree |
| CSV had `-1e-7` as text, no changes, and one cell for absent and empty | The export's own rules | It has the table's columns, and `(none)` |
| A percentile of durations had no unit | The reply gave none | It lists the results that are `seconds` |
| Cold lines took "0 B", and a phone's range read "Last …" | The labels | The archive's lines are named, and the range has room |

**What was guessed wrong.** At first any three lines were strays, which left very sparse logs with nothing to compare with.

**Cost.** "What is different here?" makes up to two counts for each field, one at a time. If no line of any kind is in the earlier range, it goes by trends.

**Test.** `web/counted_test.go`, and `TestAPhoneShowsTheRangeBesideTheDatasets`.
