# What a node gained in 0.6.0, and what it cost

**These runs cannot tell a node of 0.6.0 from one of 0.5.0 in capacity, calm latency or the CPU of loading.** Every goal for a node that was measured is still missed.
Only one pair of ranges does not overlap: with a node dead and 300 jobs a second on mixed lines, a job takes 3.22 to 3.66 CPU-ms, against 3.71 to 3.94. That is 9% between the medians, but the gap is narrow, and it is one of some twenty comparisons.

Each cell has three runs on a quiet AMD EPYC, in turn with the other build and with the same three seeds (8301 to 8303, and 8401 to 8403 for mixed lines). They are runs of `tools/load/pinned`, with two cores a node, 3.6 million lines a shard, `OTHER_CORES=10` and `CHECK=0.01`. The two shapes ran at once, on separate cores.
None of 8,465 sampled answers was wrong. CPU is the nodes', for a complete job and shard, with ingest. A dash is a percentile that fell on an incomplete job, which the tool prints as 2,000 ms. These runs do not print memory.

| container | 0.5.0 (3df7d93c) | 94cd9664 |
| --- | --- | --- |
| loading, s | 54, 51, 48 | 54, 48, 53 |
| nodes' CPU-s | 277, 255, 234 | 270, 241, 263 |
| 50 jobs a second, all complete: p50, ms | 4.9, 5.5, 5.3 | 5.7, 5.2, 5.5 |
| p99, ms | 27.5, 24.6, 27.8 | 33.6, 29.3, 27.5 |
| CPU, ms | 8.18, 8.72, 8.74 | 10.03, 8.40, 9.55 |
| a node dead, 800 a second: complete, % | 100, 100, 100 | 97.4, 100, 100 |
| p50, ms | 12.2, 22.4, 11.0 | 33.4, 19.8, 10.0 |
| p99, ms | 181, 367, 186 | -, 196, 248 |
| CPU, ms | 1.39, 1.47, 1.38 | 1.55, 1.45, 1.31 |
| 1,600 a second: served | 1,118, 1,147, 1,126 | 970, 1,085, 1,189 |
| complete, % | 71, 71, 70 | 60, 68, 74 |
| CPU, ms | 1.13, 1.11, 1.12 | 1.30, 1.16, 1.05 |
| answers checked, all right | 1,000, 1,085, 1,000 | 845, 1,045, 1,115 |

| mixed | 0.5.0 (3df7d93c) | 94cd9664 |
| --- | --- | --- |
| loading, s | 135, 135, 130 | 149, 129, 134 |
| nodes' CPU-s | 714, 700, 686 | 781, 673, 711 |
| 50 jobs a second, all complete: p50, ms | 5.6, 5.8, 5.8 | 6.6, 5.5, 5.2 |
| p99, ms | 40.5, 36.8, 42.9 | 53.6, 36.9, 35.5 |
| CPU, ms | 11.79, 13.51, 14.03 | 14.07, 11.32, 11.90 |
| a node dead, 300 a second: complete, % | 100, 100, 100 | 100, 100, 100 |
| p50, ms | 20.7, 14.3, 20.8 | 14.1, 8.6, 20.5 |
| p99, ms | 226, 314, 260 | 168, 108, 300 |
| CPU, ms | 3.89, 3.71, 3.94 | **3.54, 3.22, 3.66** |
| 900 a second: served | 409, 406, 379 | 473, 459, 370 |
| complete, % | 45, 45, 42 | 53, 51, 41 |
| CPU, ms | 3.13, 3.19, 3.40 | 2.73, 2.80, 3.48 |
| answers checked, all right | 370, 350, 375 | 485, 450, 345 |

During the first run of 94cd9664, the machine's CPUs waited 12.2 s for their host, against 0.4 to 1.0 s in the other five. It is the worst run on container lines, and the worst calm one on mixed lines. The wait may explain that, but when it fell is not known, so the run counts.
The calm p99 on container lines is the nearest thing to a loss: it is higher with two seeds of three, and the ranges barely overlap. No second set of runs was made.

[The runs for 0.5.0](costs-of-0.5.0.md), of 87487867 on another day and with other seeds, served 962 to 1,074 and 445 to 455 jobs a second. The release itself served 1,118 to 1,147 and 379 to 409 here, so a tenth between two days' figures shows nothing.

## The goals for a node

Pairs are container lines, then mixed lines.

| work | goal | measured | verdict |
| --- | --- | --- | --- |
| jobs a second, all complete, with a node dead | 1,200; 800 | all of 800 in two runs of three; all of 300. In overload, 970 to 1,189; 370 to 473 are served | **missed** |
| 1,000 jobs a second on container lines, calm | all complete | not run | not shown |
| CPU for a job on one shard, ms | 0.7; 1.0 | 1.05 to 1.30; 2.73 to 3.48, in overload | **missed** |
| p99 at 50 jobs a second, ms | 12; 15 | 27.5 to 33.6; 35.5 to 53.6 | **missed** |
| the costliest job in 1,000, on one shard | 30 ms | not run | not shown |
| jobs a second on 8 cores, against 2 | 3.5x | not run | not shown |
| a new query's CPU against ClickHouse's | 0.04 | 0.13 on container lines, and 0.105 on real ones | **missed** |
| ingest CPU for three copies of real lines, against VictoriaLogs' one | 1.2x | 2.4 to 2.6x | **missed** |

The last two rows are from other runs, of aff4ed8e on a crowded Xeon, and [the manual](../../docs/performance.md#against-other-stores) has their method. There 7ca0bd1d took 0.13 and 2.3x on the same held-out real lines.
They replace 0.099 and 0.52x on ASCII container lines, and 0.074 and 1.86x on 42,000 real samples. The lines differ, so the change in the ratios is not that of the code.

## The manual's figures in full

The manual now gives each goal's latest figure alone. These are its tables at 0.6.0, with the earlier releases beside them.

### Lines with accents, and mixed lines

Three nodes are pinned to two cores each of an AMD EPYC, with 3.6M lines a shard, live ingest, and 1% of requests stalling. Each range is of three runs with fresh seeds, in turn with release 0.5.0, whose figures are in brackets. Of 4,285 sampled answers, none was wrong.

```sh
tools/load/pinned container 50:20 kill 800:10 1600:10
tools/load/pinned mixed 50:20 kill 300:10 900:10
```

| | container | mixed | goal |
| --- | --- | --- | --- |
| p50 at 50 jobs a second, ms | 5.2 to 5.7 (4.9 to 5.5) | 5.2 to 6.6 (5.6 to 5.8) | |
| p99 then, ms | 28 to 34 (25 to 28) | 36 to 54 (37 to 43) | 12; 15: **missed** |
| jobs complete with a node dead, at 800 a second (mixed: 300) | 97 to 100% (100) | 100% (100) | |
| jobs served a second in overload, with a node dead | 970 to 1,189 (1,118 to 1,147) | 370 to 473 (379 to 409) | 1,200; 800: **missed** |
| CPU for a complete job and shard in that overload, with ingest, ms | 1.05 to 1.30 (1.11 to 1.13) | 2.7 to 3.5 (3.1 to 3.4) | 0.7; 1.0: **missed** |
| the same at 50 jobs a second, where most of it is ingest and merges | 8.4 to 10.0 (8.2 to 8.7) | 11 to 14 (12 to 14) | |
| loading 10.8M lines, in the nodes' CPU-s | 241 to 270 (234 to 277) | 673 to 781 (686 to 714) | |

The two releases' ranges overlap in every row. [The journal](../testing/costs-of-0.6.0.md) has each run.
[On another day](../testing/costs-of-0.5.0.md), with other seeds, release 0.3.3 served 583 to 677 jobs a second in that overload on container lines, and 145 to 170 on mixed lines.

### The cost of receipts

A request with a key, `_id`s or precise times costs one more write, for its [receipt](../../docs/formats/receipt.md). These are 20 s of keyed container lines on the same nodes, about 200 to a request, with release 0.3.3 in brackets.

| lines a second | median acknowledgement, ms | nodes' cores | gateway's CPU, s |
| --- | --- | --- | --- |
| 6,000 | 6.4 to 7.1 (5.1 to 5.6) | 0.25 to 0.27 (0.18 to 0.22) | 2.6 to 2.9 (2.3 to 2.6) |
| 60,000 | 6.2 to 6.6 (4.5 to 5.5) | 2.1 to 2.2 (1.6 to 2.0) | 16 to 17 (13 to 15) |

That meets the goal of 3 ms more for an acknowledgement, and **misses** that of 5% more CPU. The cost is fixed for each request, so loading a backlog takes the nodes only 2 to 5% more.

### Jobs a second on ASCII lines

Except for the table against other stores, this section and the later ones were measured before release 0.5.0, and the generated lines were all ASCII. The nodes are set up as above. A job is the whole page, but with 12 lines, so that a shard sends what it would among 600.
Each range is of three runs of [`tools/load/pinned`](../../docs/benchmarks.md#measure-a-node) with fresh seeds, in turn with release 0.2.0, whose figures are in brackets. Three jobs in 1,000 were checked, and none was wrong.
Real lines had two runs by themselves, and are only 42,000 samples, except in that table.

| | plain | container | untidy | real | goal |
| --- | --- | --- | --- | --- | --- |
| complete at 500 a second, with a node dead | 100% (89 to 100) | 100% (51 to 67) | 100% (59 to 69) | 100% | all: met |
| the p99 then, ms | 27 to 34 | 40 to 55 | 53 to 78 | 38, 85 | 200: met |
| complete at 1,000, or 750 untidy | 100% (70 to 84) | 100% (39 to 52) | 100% (57 to 69) | 100% | all: met |
| CPU for a job and shard then, with ingest, ms | 1.1 to 1.2 | 1.47 to 1.61 | 2.0 to 2.3 | 1.5, 1.6 | 1.5 container: **missed** in two runs |
| p99 at 50 a second, ms | 16 to 21 (25 to 42) | 17 to 25 (49 to 61) | 16 to 20 (43 to 56) | 19, 21 | 20, or 35 untidy: **missed** in one run each of plain, container and real |
| loading 10.8M lines, s | 21 to 25 (28 to 35) | 43 to 47 (59 to 71) | 102 to 112 (103 to 124) | 22, 24 | |

The [costliest 0.1% of jobs](../storage/pieces-of-ids.md) take a warm shard 10 to 19 CPU-ms on container lines, and 17 to 24 on untidy ones. That meets the goals of 20 and 50, but a container shard that has had only 600 jobs takes up to 24.
While senders [replay a backlog](../storage/replays.md) flat out, every job is complete, at 5.4 times the calm p99. That **misses** the goal of 3.

### Against other stores

A new query asks for the newest 500 lines and the histogram, on one shard of 3.6M lines, and its CPU is that of all members. The other stores are ClickHouse (chdb 3.4.0) and VictoriaLogs v1.52.2.
Each shape is one run of `tools/bench --targets costs --history 30m --jobs 12`, with commit aff4ed8e, on four cores of a busy 2.8 GHz Xeon. No answer was wrong. The real lines are public logs that were not used for tuning, and their loading was run twice.

| | container | real | goal |
| --- | --- | --- | --- |
| CPU-ms for a new query: Shardlight, ClickHouse | 15.2, 113 | 10.2, 97 | |
| their ratio | 0.13 | 0.105 | 0.04: **missed** |
| CPU-µs to load a line: Shardlight's three copies, VictoriaLogs' one | 46.8, 53.1 | 39.2 to 42.3, 16.3 | |
| their ratio | 0.88 | 2.4 to 2.6 | 0.7; 1.2: **missed** |

Before release 0.5.0, on seven cores, a new query took 0.092 of ClickHouse's CPU on plain lines, and 0.053 on untidy ones. Loading plain lines took 0.90 to 1.06 of VictoriaLogs' CPU.
A copy of [the newest day](../../docs/capacity.md#disk) then took 0.78 of VictoriaLogs' disk on plain lines, 0.43 on container lines and 1.98 on real ones, which met the goals of 1.4, 1.1 and 2. With 1.27 million real samples, release 0.2.0 took 2.7.

A bulk load of plain lines takes 1.03 to 1.06 times as long as [the baseline's](../testing/baseline.md) on four cores, against a goal of 1.3. On eight, an earlier build took 1.35 to 1.6.
The journal has the rooflines of [a new query](../searching/new-query.md), which takes about three times its own, and of [ingest](../storage/ingest-cpu.md#the-roofline).

### Statistics

The CPU of all members for one query, in ms, on one shard with 3.6 million lines in the range, and that of [two peers](../../docs/benchmarks.md) on the same lines. ClickHouse has columns for these fields, and
the duration as an integer. Each is the median of three runs of 7 to 21 queries, in turn with ClickHouse's, with warm caches, on 2 cores of a crowded AMD EPYC where runs differ by up to a half.
VictoriaLogs' figures are from an earlier run on lines of the same shapes. The goal is half of ClickHouse's CPU, and [the journal](../queries/statistics-bulk.md) has the method and the worse runs.

| query | plain | ClickHouse | VictoriaLogs | container | ClickHouse | VictoriaLogs | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `* \| stats p99(duration_ms) by service` | 8 | 37 | 265 | 10 | 36 | 282 | met |
| `* \| stats p99(duration_ms) by host \| top 10` | 21 | 53 | 1,080 | 26 | 62 | 1,281 | met |
| `level:error \| stats distinct(trace_id)` | 13 | 79 | 44 | 12 | 82 | 54 | met |
| `* \| stats distinct(trace_id) by service` | 85 | 357 | 561 | 83 | 388 | 957 | met |
| `"moved to state" \| extract /to state (?P<k>\w+)/ \| stats count() by k \| top 20` | 41 | 105 | 133 | 32 | 97 | 135 | met |
| `"notice for order" \| extract /order \S+ to (?P<k>.+)$/ \| stats count() by k \| top 20` | 21 | 46 | 62 | 17 | 49 | 73 | met |
| `trace_id:* \| stats count() by trace_id \| top 20` | 80 | 479 | 1,137 | 76 | 446 | 1,525 | met |
| `trace_id:* \| stats max(duration_ms) by trace_id \| top 20` | 29 | 515 | 2,506 | 25 | 470 | 3,280 | met |
| `trace_id:* \| stats sum(duration_ms) by trace_id \| top 20` | 169 | 497 | 2,135 | 165 | 515 | 3,028 | met |

The goal is missed by a percentile for each minute (0.7 to 0.9 of ClickHouse's CPU), and by `distinct` of an order ID that is extracted from every line that has one (0.6).
In the first few dozen queries after a restart, the table's percentiles take up to 0.63.

With 600 shards of 24,000 lines on 8 cores, distinct traces by service take 0.5 s, and a p99 for each of 4,000 hosts 1.1 s.
