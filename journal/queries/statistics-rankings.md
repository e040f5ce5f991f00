# Rankings settle ties on the nodes, and bound sums by partition

**Decision.** A ranking by an extreme orders groups by result and then by key, also on the nodes. A ranking by a sum first adds up an upper bound for each of
a million partitions of the groups, and then sums only the groups of the highest partitions.

Figures are CPU-ms of all members, on one shard of 3.6 million plain lines with about half a million traces, on 2 cores of a crowded machine. Runs differ by up to a half.

## Ties

`max(F) by trace_id | top 20` kept every group that tied with the 20th. If fewer than 20 groups had `F`, as after a typo, that was all of them: 1,130 ms, and partial at a timeout of 2 s.
Treating only "no number" apart would have left a field with few values as slow. The gateway settles ties by key, so the floor now has a key too: 150 ms, and complete.
Once many rows have tied, a table spells its keys once, in order, and rules out the late ones by code.

A tie that another function decides, as in `stats count(), max(F) as m by id | sort by m desc | limit 20`, still needs every group that ties.

## Sums

`sum(duration_ms) by trace_id | top 20` took 460 to 715 ms, and ClickHouse 430 to 550. Reading two codes, a hash and a counter for each line with a trace should take about 30.

| option | outcome |
| --- | --- |
| Fetch the table's slots side by side, grow them in order, and make no row that would be dropped | Kept, for all statistics. Lookups fell from a third of the profile to a fifth, but the whole gained no more than the noise. The profile was then flat |
| Each shard sends its highest sums, and a bound on the rest | Rejected by reasoning. A trace's lines lie on many shards, and the bounds add up. It would mostly serve one shard, as a benchmark has |
| **Each shard sends the sum of the positive numbers of each partition** | Chosen: 150 to 160 ms. Those add up exactly, so the bound is as tight on any number of shards. A partition takes 2 bytes on the wire, where a group takes 42 |

The ceilings are ordinary cells, of 64 partitions each, so they get pages, credit, hedges and diverted batches with no new code. They take 5 MiB in a table. Every step rounds up.
The answer stands only if its last row lies above every ceiling that was left out. Otherwise all groups are read, and two rounds were wasted: so where sums are nearly equal, where numbers
cancel, or where groups far outnumber the partitions. A sum of a field that hardly any line has also reads all groups.

## What is left

- Both percentiles and one `extract` missed half of ClickHouse's CPU in [these figures](#speed-beside-two-other-stores), until they [worked in bulk](statistics-bulk.md). With a nullable float column and a range in nanoseconds,
  ClickHouse took three to five times as long for the percentiles, which then seemed to meet the goal. The figures use its quicker table.
- For a percentile by host, finding a rank by halving, with no sort, removed a ninth of its 50 ms. Sorting its rows straight into cells gained nothing, and was dropped.
- `avg` and percentiles by an ID still move every group.

**Tests.** `TestRankingsThatFindTheirGroupsFirst` and `stats_sums_test.go` in `internal/read/search`.

## Speed beside two other stores

The CPU of all members for one query, in ms, on one shard with 3.6 million lines in the range, and that of [two peers](../../docs/benchmarks.md) on the same lines. ClickHouse has columns for these fields, and
the duration as an integer. Each is the median of 3 to 7, with warm caches, on 2 cores of a crowded AMD EPYC where runs differ by up to a half. The goal is half of ClickHouse's CPU.

| query | plain | ClickHouse | VictoriaLogs | container | ClickHouse | VictoriaLogs |
| --- | --- | --- | --- | --- | --- | --- |
| `* \| stats p99(duration_ms) by service` | 20 | 26 | 265 | 27 | 30 | 282 |
| `* \| stats p99(duration_ms) by host \| top 10` | 50 | 46 | 1,080 | 89 | 69 | 1,281 |
| `level:error \| stats distinct(trace_id)` | 9 | 69 | 44 | 13 | 68 | 54 |
| `* \| stats distinct(trace_id) by service` | 76 | 317 | 561 | 108 | 326 | 957 |
| `"moved to state" \| extract /to state (?P<k>\w+)/ \| stats count() by k \| top 20` | 42 | 91 | 133 | 44 | 101 | 135 |
| `"notice for order" \| extract /order \S+ to (?P<k>.+)$/ \| stats count() by k \| top 20` | 27 | 55 | 62 | 33 | 48 | 73 |
| `trace_id:* \| stats count() by trace_id \| top 20` | 90 | 349 | 1,137 | 74 | 366 | 1,525 |
| `trace_id:* \| stats max(duration_ms) by trace_id \| top 20` | 18 | 437 | 2,506 | 27 | 564 | 3,280 |
| `trace_id:* \| stats sum(duration_ms) by trace_id \| top 20` | 152 | 546 | 2,135 | 116 | 422 | 3,028 |

With 600 shards of 24,000 lines on 8 cores, distinct traces by service take 0.5 s, and a p99 for each of 4,000 hosts 1.1 s.

A `top` by `max` does not need every group, unless no line has its field.
