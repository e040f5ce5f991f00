# Count a field's values by number

**Decision.** A node gives each value of a field one number for all its tables, and sums a count in an array. One pass over the matches serves all of a page's
fields and both rounds. A repeated query counts only the rows that have come or gone. The values of `service` and `host` now take about 0.2 CPU-ms a job and shard, where they took 0.8,
and 15 KB of garbage, where they made 800. The roofline is 0.1. No file or message has changed.

## The problem

Values and their garbage were a third of a busy node's CPU. Tallying the rows was about a seventh of that. The rest went on what each table, field and round did again:
arrays as long as the table's 13,000 streams, however few rows matched; a hash and a comparison for each host of each table; a map of 4,000 strings; and a heap of them, to send 130.

Among 600 shards, a shard's credit is 1,747 bytes a field. So 58% of container jobs take a second round, which counted everything again through a sieve. A test with three shards never sees that.

## How it is measured

`BenchmarkShard`, in `internal/read/explore`, sends a real server what a gateway sends each of 600 shards, over 3.6M lines, with the workload's mix of queries. It checks a job of each kind against a plain count.
It has no barrier, socket or ingest, and its heap has room. So it understates what garbage costs a node: the collector is 1% of it, and was 7% of a node.

The machine was crowded, and one run varies by 20%. The builds ran at the same time, on cores that were rotated. Parts come from `perf`, scaled so that matching, which did not change, takes 1.2 ms.
Counts of instructions were not available.

| a job, the mean of three runs of 2,000 | by buckets | by number | with no values at all |
| --- | --- | --- | --- |
| container: CPU-ms; garbage in KB | 2.39; 950 | 1.94; 185 | 1.66; 173 |
| plain | 1.53; 559 | 1.12; 144 | 1.09; 131 |
| untidy | 3.80; 780 | 3.61; 479 | 3.39; 463 |

Real logs were not measured.

## What each change gained

Container lines, one run of 3,000 jobs each. Each row adds to those above it.

| change | values, ms | all but matching, ms | garbage, KB |
| --- | --- | --- | --- |
| before | 0.8, by difference | 1.45 | 990 |
| a memory table's cursors share one copy of its columns | | 1.40 | 950 |
| numbers, pooled arrays, and a cut without sorting | 0.49 | 1.15 | 180 |
| the session keeps a tally for the second round | 0.36 | 0.99 | 175 |
| one pass for all the fields | 0.25 | 0.89 | 174 |
| a repeated query counts the difference | 0.21 | 0.85 | 179 |

The last is for an outage, when everyone asks the same. A broad job took 2.38 ms by buckets, 1.69 by number, and 1.11 with the difference.
Finding the second round's 100 values together, so that their cache misses overlap, took that step from 19 µs to 11.

**The older memory of tallies often missed.** It held for one exact set of matches. Some hosts are minutes behind, so the start of a moving range cuts several segments, and the memory table always grows.
A row's values never change, so an earlier tally plus the rows that came, less those that went, is exact whatever moved. It needs no rule for when it is stale.

**The cut needs no order.** The gateway sums rows in any order. One pass for each byte of the largest count finds the count at which the credit ends. Ties go by value, as before, from an order that the numbering keeps.

## Bounds

| what | at most | past that |
| --- | --- | --- |
| a field's numbering | 65,535 values and 3 MiB of them | the next 64 counts go by buckets, and then it starts empty |
| numbered fields | 16 a node, so about 85 MiB. 4,000 hosts take 200 KB | the least recently used is dropped |
| a segment's numbers | 2 bytes a stream and field, in the cache of pages | matched values are spelled and looked up |
| kept tallies | 64 MiB a node, for as long as a session is parked | the part counts again |
| remembered tallies | within a plan's 3 MiB | all rows are counted |

The first bound was half as many values and 1 MiB, which the names of the fleet's pods outgrew. A job that lists those took 5.8 ms by buckets, 5.6 with that bound, and 2.5 with this one.
For `trace_id`, the attempt wastes 0.13 ms of 30.

A count by number either succeeds or is done again by buckets, so the limits, sieves and pruning of [large counts](../searching/top-values.md) are untouched. It gives up at a column of over 16,384 values,
a full numbering, a segment of format 1, or a diverted batch that must be counted apart. Such a count can cost up to twice, but mostly meets its reason in the newest segments, and its matches are remembered.
Counts with steps, a prefix, a field that a stage makes, or by `level` or `message` never try.

A deleted value may stay in a numbering's memory. It is never written, and never listed, since only values with lines are.

## Not kept

| idea | result |
| --- | --- |
| each row's stream as a plain array, in the cache | 20 to 40 µs a job, for 7 MB a replica and half hour |
| prefetching 16 rows' streams at a time | nothing |
| skipping eight unused streams at a time | 5 µs, within the noise |
| counts made at sealing, for the commonest filters | not built. They need a new format, and would serve only segments that the range covers whole. The difference serves any repeated filter, and any segment |
| moving from numbers to buckets in mid-count | not built. Every rule for large counts would have had two forms |

## What is left

Half of the 0.2 ms is reading the matches' streams, which waits for memory: up to 100 ns a row where they are scattered, and about 1 ns where they are dense. Writing the two replies is 35 µs.
The rest of a container job is matching, 1.2 ms; the lines, 0.25; and the histogram, about 0.2, which could use the difference too.
