# Stages that finish a question

**Decision.** Stages on rows take one row at a time, in any order. Sorted lines are a count's state. A subquery, and the earlier range of a comparison, are calls of their own.

## The problem

In an outage, searches found what had changed and then stopped short. A ratio was divided by hand. "Which customers are hit?" took five queries and a script.
"Started, never finished" could not be asked: only `top` could follow `stats`, and the row limit cut the rare groups first, which are the ones that the question is about.

## Rows

| option | outcome |
| --- | --- |
| Give the stages the trimmed table, and refuse if it was cut | Rejected by reasoning. It fails at 10,000 groups, and one for each request is far more |
| Hold every row | Rejected by reasoning. A sweep exists so that a gateway never holds them all |
| **Push each finished row through the stages** | Chosen. Only `limit` and a second `stats` hold anything |

A row carries its place as bytes. `sort` puts its keys in front of those and holds nothing, so it is stable, and `limit` keeps the least N. The sum of the shards' states
knows only `tableRun.add`, so it can be rewritten without touching a stage. Each try at an answer has its own run, since a try that is given up may have passed some rows.

## Sorted lines

| option | outcome |
| --- | --- |
| The merge of a search, by other keys | Rejected by reasoning. Its cursors, credits and removal of copies all rest on time and ID |
| Keys first, and then fetch the winners | Rejected by reasoning. There is no request for a line by its key, and 10,000 of them would be 10,000 scans |
| Each shard sends N lines | Rejected by calculation: 600 shards, 10,000 lines and 300 bytes are 1.8 GB |
| **Each sends four times its even share, and where it stopped** | Chosen. The lines before the earliest stop are certain. Skew costs further rounds, each a new scan, and never a wrong answer |

As a count's state they get its handling of hedges, diverted batches and datasets with no new code. Places are made from decimal digits, since IDs above 2^53 tie as floats.

## Subqueries, comparisons and days

- A subquery's values travel as 128-bit hashes: 160 KB for 10,000, whatever their length. As text, 10,000 values of 64 bytes would pass a plan's limit. Up to 32 are also spelled out, so that the index of IDs serves them.
- A partial subquery empties the answer. Under `NOT`, or after its own `where`, missing values would add wrong lines and not only lose right ones.
- A comparison joins at the last `stats`. Had the earlier range run `where` and `limit` too, a row's `before` would be missing whenever it was unremarkable yesterday, which is the usual case.
  The ranges are asked at once, or a dead shard would use the whole deadline on the first.
- Nodes know nothing of zones. They count in steps that divide every offset in the range, and the gateway merges those. That costs 24 times the cells for days in New York, and 96 times in Kathmandu.
  The same trick aligns a comparison whose shift is no multiple of its step.

## What a delete takes

`fields` would read as "delete this field", and `sort`, `limit` and a subquery would make a stored rule depend on other lines. `math` could be allowed. It is refused so that
`ParseRule` can treat all five words as text, which is what they were in a rule stored before they existed.

## Measured

A million lines on 3 shards, all members on 3 cores of a crowded machine. Each is the CPU of all members in ms, in ticks of 10, as the median of 3 runs, or one run where marked. No other product was measured.

| query | CPU |
| --- | --- |
| `count() by version, level`, to compare | 30 |
| `count() if (level:error), count() by version`, and a ratio | 20 |
| `count() by bin(took, 100ms)` | 60 |
| `max(time) by host`; `last(message) by host` | 90; 240 |
| `math took * 1000 as ms`, and its sum | 280 |
| `sort by took desc`, with a limit of 10; of 10,000 | 300; 690 |
| `trace_id:in(…)` with 7,966 values; with 30 | 50; 10 |
| 500,000 groups by `trace_id`: `top 3`; `where n:=1` and a count (one run) | 2,870; 2,980 |
| the same groups with two conditional counts (one run) | 9,380 |

So the stages add little to reading the groups, and a conditional function costs no more than a field to go by. Groups with states cost three times plain ones.

## What went wrong

- The naive evaluator's first run found that `rename` gave a line its neighbour's value. One assignment both read and deleted from a slice, and Go leaves that order open.
- A `zone` over all time hung the gateway. `Time.ZoneBounds` ends a leap year a day early where a rule gives the changes, and then does not move on. A test of 2026 alone could not see that.
- A subquery was to get 400 as soon as its shards held back any group. That would refuse exactly 10,000 values when memory is short, so it now waits until it has seen more.
- `stats values(host) as hosts by service | where hosts:web-9` dropped a service whose list was cut before `web-9`, and the answer was complete. Reading a cut list now gets 400.
  A partial answer would have said that asking again may help.
- A subquery that ended in a list, or in a field with arrays, gave the JSON text as one value, and so matched nothing. It now gives the elements.

## What is left

- `sort` reads its field in every matching line. A column's dictionary could give the order of its codes once.
- `first`, `last`, the times and bins go row by row, and not by tallies of codes.

**Tests.** `TestPipelinesAgreeWithTheNaiveEvaluator` and `stages_test.go` in `internal/read/search`, and `mistakes_test.go` in `internal/model/query/syntax`.

## Kinds and arrays, exactly

A result whose unit is not known, as of bare numbers or of `took * 1000`, gets 400 if it is compared with a duration. A group's value, `first`, `last` and `values` keep their own kind. A filter gets 400 if all its rows hang on a comparison with a column that has only another kind: numbers, durations or times.

A name leads into an array only if the line has no field of that name. A JSON array of several elements is no number, and `rename` leaves the array as it is.

`subquery_range` is for asking for a part of an earlier answer, such as one step, with that answer's range.

## Rare cases that the manual leaves out

| rare case | result |
|---|---|
| `math` has no answer, as on dividing by zero | The result is absent or `null` |
| `json` or `logfmt` finds a `level` | It gets [the usual spelling](../../docs/ingest.md#names), and `level_original` keeps the word |
| A name leads into an [array](../../docs/queries.md#values), as `errors.code` can | It gives the element, or a JSON array of several |
| A `where`, `stats` or subquery would read a cut `values` list | 400 |
| A second `stats` has `first`, `last`, `min(time)` or `max(time)` | 400 |
| Every row of a `where` depends on comparing different kinds, such as a duration and a bare number | 400 |
