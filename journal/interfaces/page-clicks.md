# A click takes its number along

**Decision.** A click on a row, point, bar, level, value or pattern puts the number that was clicked in the URL, as `counted`. The view compares that with its own total, and says how they differ until the question changes. An alert's link does the same.

## The problem

The page promised that a click opens the lines that were counted. It [fixed the range](page-one-range.md) and [the query](../bugs/fixed/bug-page-opens-other-lines.md), and then trusted them. But lines arrive late. At 7ca0bd1d a row of 3 opened "All 8 lines", and on the demo 10 of 10 rows differed. Where the parser knew that no query was exact, the page said so in a toast of 6 s, above a lasting "Complete".

## Options

All but the last were rejected by reasoning.

| option | verdict |
| --- | --- |
| End the counted range earlier | It hides the newest lines, and a line can be late by any time |
| Search as of the count, by arrival | Exact for late lines, but needs a position in every log for each answer, and cannot bring back lines that expired |
| Run the statistics again at the click | It doubles the slowest query, and a `max` stays the same over other lines |
| Give each row of statistics its number of lines | It would cover rows with no `count()`, but changes every table stage, and the reply of every client |
| **Compare the number with the total that the view has anyway** | No more requests, and it also exposes causes that nobody has thought of |

`search/counted.js` is the only way in, and requires the number. `search/discrepancy.js` writes the notice.

For a row, the parser names the column that counts its lines: a `count()` with the clicked cell's condition, followed through renames and later sums. With no such column, the notice says that the lines cannot be checked.

The URL has only a flag for an inexact query, and not the parser's sentence. Otherwise a link could put any words in a banner.

## Limits

Equal numbers do not prove equal lines: one may have expired while another arrived. In a live tail a click only narrows the tail, so there is nothing to compare.

**Test.** `discrepancy_test.go` in `web`, and `TestTheColumnThatCountsARowsLines` in `model/query/syntax`.

## When a click's lines differ from its number

Lines may have arrived late or expired, or no query may be able to find just that row's lines. A row with no `count()` cannot be checked, and its notice says so. In a live tail, a click on a value only narrows the tail.
