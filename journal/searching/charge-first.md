# Charge bytes before taking them, and meter all work

**The problem.** Memory was checked between steps, and time between rows. A step was sized by stored text, and a row counted as fixed work. Neither says what a query makes of them, so legal queries killed members, or ran for minutes.

**The decision.**

- A node's step ends by the bytes that it may make. What cannot be divided needs a permit, and a job without one starts over later. So a refusal depends on the query, and load costs only time.
- A gateway has memory from its pool before it asks for lines or a large cell, and keeps it until the client has read them.
- Work on lines, rows and series takes the one `query.Meter`, whose pause knows the deadline and the client.

**Not chosen.** One allocator that could fail would have put an error on every append, on the hottest paths. Cutting long values would have changed answers.

**What is left.** Parsing cannot be paused, and comes before admission. It takes up to 110 ms, for 1,500 formulas. A shard sends its first sorted line or leading value whatever its size, so that is charged only as it arrives.

## Each stage and function at its limit

`go test ./internal/testing/limits -v -every-line -work 500ms`, on two threads of a busy AMD EPYC. Each query meets 13 kinds of text, most of 1 MiB, and is cancelled after half a second.
The time is the most processor time between two pauses, which is how late the work can stop. The memory is the most that was live at a pause. A node's cells are kept to 2 MiB here.

The test found two more faults. Sorting lines by a long duration went 3.9 s without a pause, and sums and bins of numbers with 2,000 digits up to 1.2 s. Both now tell the meter.

| query | node: ms | MiB | gateway: ms | MiB |
|---|---|---|---|---|
| stats by a long field | 2 | 4 | 9 | 55 |
| stats by 16 bins | 238 | 29 | 151 | 40 |
| stats with a costly condition | 20 | 1 | 19 | 1 |
| where with an expression | 26 | 1 | 33 | 4 |
| where with 1,000 patterns | 9 | 3 | 10 | 2 |
| where with 1,000 comparisons | 22 | 0 | 28 | 1 |
| extract 30 times | 4 | 5 |  |  |
| extract with 600 groups | 4 | 23 |  |  |
| json 30 times | 9 | 12 |  |  |
| logfmt 30 times | 5 | 0 |  |  |
| sort by 16 keys | 17 | 12 | 20 | 145 |
| limit 30 times | 1 | 0 | 25 | 17 |
| math with 64 long formulas | 27 | 0 | 37 | 16 |
| math with 1,500 formulas | 63 | 0 | 21 | 121 |
| fields 30 times | 9 | 0 | 8 | 16 |
| rename 30 times | 3 | 0 | 3 | 0 |
| size 30 times | 2 | 0 |  |  |
| dataset 30 times | 3 | 0 |  |  |
| 32 of count | 2 | 0 | 1 | 0 |
| 32 of distinct | 26 | 10 | 3 | 2 |
| 32 of sum | 28 | 11 | 13 | 1 |
| 32 of avg | 28 | 11 | 12 | 1 |
| 32 of min | 27 | 10 | 17 | 1 |
| 32 of max | 31 | 10 | 13 | 1 |
| 32 of p50 | 27 | 16 | 21 | 7 |
| 32 of p90 | 25 | 16 | 21 | 7 |
| 32 of p99 | 28 | 16 | 14 | 7 |
| 32 of rate | 0 | 0 | 1 | 0 |
| 32 of first | 9 | 32 |  |  |
| 32 of last | 8 | 32 |  |  |
| 32 of values | 27 | 19 | 1 | 128 |
| top 30 times |  |  | 12 | 25 |

| LogQL on a node | ms | MiB |
|---|---|---|
| json 25 times | 108 | 2 |
| json with 1,600 paths | 2 | 2 |
| logfmt 25 times | 7 | 0 |
| regexp with 600 groups | 5 | 23 |
| pattern with 1,000 captures | 0 | 0 |
| decolorize 25 times | 2 | 1 |
| 250 line filters | 2 | 0 |
| 250 comparisons of numbers | 17 | 1 |
| 250 comparisons of durations | 13 | 32 |
| 250 comparisons of sizes | 21 | 1 |
| drop 1,000 labels | 90 | 1 |
| keep 1,000 labels | 109 | 0 |
| label_format with 900 templates | 11 | 37 |
| a template of lower | 40 | 0 |
| a template of upper | 55 | 0 |
| a template of trim | 1 | 0 |
| a template of trimAll | 10 | 0 |
| a template of trimPrefix | 1 | 0 |
| a template of trimSuffix | 0 | 0 |
| a template of contains | 1 | 0 |
| a template of hasPrefix | 1 | 0 |
| a template of hasSuffix | 0 | 0 |
| a template of default | 0 | 0 |
| a template of trunc | 1 | 0 |
| a template of substr | 1 | 0 |
| a template of replace | 29 | 0 |
| a template of repeat | 1 | 0 |
| a template of printf | 10 | 31 |
| a template of alignLeft | 19 | 31 |
| a template of alignRight | 18 | 31 |
| a template of int | 17 | 0 |
| a template of float64 | 28 | 0 |
| a template of add | 16 | 0 |
| a template of sub | 17 | 31 |
| a template of mul | 15 | 0 |
| a template of div | 15 | 0 |
| a template of mod | 40 | 0 |
| a template of eq | 1 | 0 |

| a metric of 50,000 series and 11,000 steps | ms | MiB |
|---|---|---|
| 60 aggregations | 37 | 34 |
| 60 of topk | 30 | 30 |
| 60 operators | 48 | 36 |
| 16 selectors | 25 | 45 |
| a join that adds 2,000 labels | 27 | 16 |
| label_replace with 600 groups | 19 | 16 |
| quantile_over_time | 71 | 5 |

## Fuzz tests of the newer parsers

| input | test | what must hold |
|---|---|---|
| LogQL, and any line | `FuzzQuery` in `model/query/logql` | no panic |
| stages, through a gateway and nodes | `FuzzStages` in `read/search` | a mistake is refused, and anything else gets valid JSON with no failed shard |
| a settings file | `FuzzFile` in `model/settings` | what is accepted prints and reads back the same |
| rules, and any line | `FuzzRules` in `model/rules` | the last mask's text is gone, and earlier lines change nothing |
| the archive's commits and snapshots | `FuzzDamagedCommit` and `FuzzRecords` in `storage/catalog` | damage is refused, and what is accepted is safe to use |

The archive's segments, indexes and records of deletes have fuzz tests in their own packages.
