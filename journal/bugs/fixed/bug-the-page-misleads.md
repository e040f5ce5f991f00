# The page misleads in seven ways

State: fixed

**Found by** use, in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| Patterns dropped every "new" mark if all the common errors were new | The page guessed from the answer whether the logs reach back. An outage after quiet hours looks the same | It asks for the oldest line of any kind |
| "What is different here?" called routine errors surging, and Patterns failed on all time | The earlier range was taken as whole, even before the first line or before 1678 | Rates are scaled to the share that the logs fill. With none there is no comparison |
| A chart left out a path with a short spike | Groups were ranked by the sum of the first function | Each chart ranks by its own function's peak |
| With `top 5` a chart had five points | `top` ranked the rows of all steps together | The gateway merges each group's states over the range, ranks those, and gives the steps of the highest |
| After a frozen start, a green tail lacked 290 of 490 lines | A tail starts when the gateway answers, and its backlog had 100 lines. Silence was green for 6 s | The backlog reaches back to the press of Live. A wait of 2.5 s is marked as a gap, and silence for that long as waiting. The terminal warns of a late start too |
| Two alerts had one job name, and a query with a mistake got an alert | The name came from the query alone, and nothing parsed it | The name has the range. The parser is asked first |
| "The export is partial" outlived a whole export | Only failures were cleared | A new export clears every ended one |

**What was guessed wrong.** The share of the earlier range was first taken from the time of the oldest line. On the demo a few late lines made it
5%, where the lines gave about 1%, and two flat errors were marked as surging. It is now the lesser of the shares by time and by lines.
One stray line from long before the others then made the earlier range count as whole, [which is fixed too](bug-page-shows-nothing-for-unseen.md).

A late tail shows its gap even when the longer backlog seems to have filled it. The backlog goes by timestamps and the tail by arrival, so an old line that arrived in the wait is in neither.

**Test.** `web/misleading_test.go`, `TestTopWithAStepPicksGroupsOverTheRange` in `internal/read/search/stats_top_test.go`,
and `TestATailThatBeginsLateTellsOfItsGap` in `cmd/shardlight/tail_test.go`.
