# Statistics take groups from streams, and values in bulk

**Decision.** A segment's groups and their lines come from one tally of its streams. Only the rows that have a value are then read, and a state takes a group's codes together.
Stages spell neighbouring messages a block at a time, and a count by an extracted field takes one look-up a line. No format, message or result has changed, and nothing new is cached.

## The problem

Three of nine queries took over half of ClickHouse's CPU. Figures are CPU-ms of a gateway, three nodes and three control members, on 2 cores of a crowded machine, for one shard with 3.6 million lines in the range.
The range moves by a second for each query, and each is followed by ClickHouse's. That has `duration_ms` as an integer, skips the lines without one, and uses `quantileExact`, the quickest of six forms (the slowest took twice as long).

| query | lines | before, ClickHouse: one run | after: three runs | ClickHouse in those |
| --- | --- | --- | --- | --- |
| p99 by service | plain | 18, 37 | 8.8, 7.6, 8.4 | 36, 37, 39 |
| | container | 26 | 12, 9.6, 6.5 | 49, 36, 29 |
| p99 by host, top 10 | plain | 74, 59 | 18, 21, 26 | 50, 53, 63 |
| | container | 63 | 28, 26, 18 | 62, 62, 49 |
| `extract` of an address, top 20 | plain | 28, 47 | 19, 21, 22 | 46, 49, 45 |
| | container | 41, 54 | 17, 14, 24 | 49, 40, 59 |

The old program was measured first, and not in turn with the new. In the first 30 to 45 queries after a restart, the percentiles on container lines took 25 to 28 and 38 to 44, which is up to 0.63 of ClickHouse's.
By host on plain lines they took up to 0.51.

## The roofline

780,000 lines have a duration. Listing two codes and adding to a counter is about 2 ns for each, or 1.6 ms. A question with one group costs about 4 ms in all, so a p99 by service cannot go far below 5.
By host there are 3,750 groups, and 115,000 bins in use. A second pass, encoding and merging each bin at 10 ns, and finding each group in each segment make about 10 ms.
The `extract` reads 31,000 lines with 10,000 values: about 150 ns a line, 300 ns a value and the fixed 3 ms make 11. So each is within about twice its roofline. A tenth of the rest is in the kernel, mostly switching threads.

## Each change

Runs differ by up to a half, so the small gains are from profiles.

| change | gain |
| --- | --- |
| Groups from streams, and only the rows that a column's bitmap says have a value | By service, 16 to 9 ms in a profile |
| With that, sorting 16-bit codes by group, and bins of 32 bits that are merged in batches | By host, 60 to 28 |
| Spell the codes that occur first, so that a state takes the sorted codes as they are | By host, 28 to 22 |
| A group whose maximum is too low, or that has no number, is ranked at once. A large state skips the list | By host, 22 to about 18 |
| List codes and streams with vector instructions | About a twentieth, which is within the noise |
| Fetch a state's counts side by side | Adding and encoding, from 17% of the profile to 11% |
| A column with sections, such as `level`, beside the streams | `count() by host, level`, 66 to 30 |
| Take a row's step from its interval, unless a step's edge cuts that | A p99 by service for each minute, 65 to 49 |
| Spell messages by block, in reused memory | 5.6 to 2.5 ms of the `extract` |
| Count extracted values in the open table of sums, and fill the map once | About 7.5 to 3.2 ms of it |

## What failed

- Counting each group's distinct codes before adding them. A host has few lines in a segment, so many cells remained, and each passed through six lists.
- Dropping that, but mapping each row's code to its value and noting it for the hints: 31 ms against 28. Each pass over the rows costs 2 ns a row here, where 0.5 had been guessed.

A new encoding of the sketch was not built: most bins already take two bytes, and the time goes to their memory.
Nor was running an expression once for a pattern. A slot's text can decide a match, and [remembered groups](statistics-speed.md#remembered-groups) already keep nearly all lines from the expression.

## Costs

Sorting takes 2 bytes for each matching row of one segment, where it took about 28 for each with a value. A count's sums may take 2 MiB, where they took half of one.
A hint about values that are no numbers may now come from a group that a ranking's second round leaves out.

Searches and exports also spell by block. Beside 29e918e1, on 900,000 lines, the nodes took 1.8 to 2.2 CPU-ms for a page and its histogram, in place of 2.5 to 3.0. That includes other changes.
Three kinds of export differed by less than their runs did.

## What is left

- With steps, each row's step and group are still looked up. A p99 by service for each minute takes 0.7 to 0.9 of ClickHouse's CPU.
- `distinct` of an ID that is extracted from a large share of the lines takes 0.6 of it. Two fifths of that is finding the groups, and a quarter numbering the values.

**Tests.** `count_stats_test.go` in `internal/storage/segment`, `bulk_test.go` in `internal/model/agg`, and `TestPipelinesAgreeWithTheNaiveEvaluator`.
