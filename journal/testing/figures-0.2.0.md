# The figures of release 0.2.0

These are that release's figures, against its own goals, with 500 lines a job.

## The goals

A shard has 3.6M lines in a job's range, unless the row says otherwise. Brackets hold the range of three runs. The last column names the [method](#method).

| work | shape | figure | ratio | goal | verdict | method |
| --- | --- | --- | --- | --- | --- | --- |
| main job, the whole page: p99 | plain | 33 ms (30 to 34) | | 25 ms | missed, 1.3x | job |
| | container | 50 ms (48 to 58) | | 25 ms | missed, 2x | job |
| | real | 30 ms (24 to 30) | | 50 ms | met | job |
| | untidy | 75 ms (72 to 86) | | 50 ms | missed, 1.5x | job |
| main job, lines and histogram, just after the load: p99 | plain | 30 ms (29 to 34) | | 25 ms | missed, 1.2x | job |
| | container | 54 ms (49 to 61) | | 25 ms | missed, 2.2x | job |
| | real | 43 ms (41 to 56) | | 50 ms | met in two runs of three | job |
| | untidy | 58 ms (57 to 64) | | 50 ms | missed, 1.2x | job |
| main job, either form: complete | all four | 100% | | 100% | met | job |
| CPU for a new pasted query, mean | plain | 8.8 ms | 0.08 ClickHouse | 2 ms | missed, 4.4x | costs |
| | container | 18.5 ms | 0.12 ClickHouse | 3 ms | missed, 6x | costs |
| | real | 17.7 ms | 0.25 ClickHouse | 6 ms | missed, 3x | costs |
| | untidy | 14.6 ms | 0.15 ClickHouse | 10 ms | missed, 1.5x | costs |
| CPU over 30 minutes, geometric mean of the kinds | plain | 6.7 ms | 0.11 ClickHouse | 0.1 | missed, 1.1x | costs |
| | container | 15.0 ms | 0.12 ClickHouse | 0.1 | missed, 1.2x | costs |
| | real | 15.2 ms | 0.20 ClickHouse | 0.1 | missed, 2x | costs |
| | untidy | 9.8 ms | 0.09 ClickHouse | 0.1 | met | costs |
| the same over 6 hours, 44M lines | plain only | 28 ms | 0.11 ClickHouse | 0.1 | missed, 1.1x | costs |
| the kind that is nearest to ClickHouse | plain, container, real, untidy | | 0.34, 0.43, 0.51, 0.46 | 1 | met | costs |
| the same over 6 hours | plain only | | 0.79 | 1 | met | costs |
| 100 tails beside 2,000 small senders: lines within 1 s | all four | 100% | | 100% | met | job |
| searches beside those tails: p99 | plain | 54 ms (40 to 55) | 1.6 times the usual | 2x | met | job |
| | container | 194 ms (71 to 303) | 3.4 | 2x | missed, 1.7x | job |
| | real | 64 ms (60 to 73) | 2.4 | 2x | missed, 1.2x | job |
| | untidy | 449 ms (173 to the deadline); 92 to 100% complete | 6.2 | 2x | missed, 3x | job |
| CPU a line of a bulk load, three copies against one | plain | 15.4 µs | 1.23 VictoriaLogs | 0.7 | missed, 1.8x | costs |
| | container | 26.9 µs | 0.63 VictoriaLogs | 1 | met | costs |
| | real | 20.4 µs | 1.45 VictoriaLogs | 1 | missed, 1.5x | costs |
| | untidy | 37.6 µs | 0.21 VictoriaLogs, which lost 1.2% of the lines | 1 | no sound ratio | costs |
| disk a line and copy, on the newest day | plain | 28.1 B | 0.72 VictoriaLogs | 1.4 | met | costs |
| | container | 52.7 B | 0.40 VictoriaLogs | 1.1 | met | costs |
| | real | 50.5 B | 2.66 VictoriaLogs | 2 | missed, 1.3x | costs |
| | untidy | 175 B | 1.8 VictoriaLogs, in that run | 2 | met, by estimate | costs |
| disk a line and copy, once a day old | plain | 22.4 B, from an earlier build | about 0.6 | 0.7 | met, by estimate | segment |
| | container | 42.9 B, from an earlier build | about 0.3 | 0.55 | met, by estimate | segment |
| | real | 28.3 B | about 1.5 | 1 | missed, 1.5x | segment |
| | untidy | 104 B, from an earlier build with a smaller index | over 1.1 | 1 | missed | segment |

The CPU of a bulk load is from a build that made each segment in one step. A node builds each line twice, [to bound its memory](../bugs/fixed/bug-node-passes-a-gibibyte.md), for about 1.5 times that CPU on plain lines and 1.8 times on real ones.
A sorted export from 3 shards of plain lines runs at [1.1M lines a second](../searching/credit.md#streams-from-columnar-segments), half the rate of the first release's engine.

## Against earlier builds

These are the medians of three alternating runs of the main job.

| | commit 4ed6b19 | the first release | [the baseline](baseline.md) |
| --- | --- | --- | --- |
| plain, lines and histogram: p50, p99 in ms | 7.7, 30 | 12, 91 | 38, 900 |
| plain, the whole page | 8.5, 33 | 27, 136 | not run |
| container, real, untidy: whole pages complete | 100% | 0%, 2.5%, 0% | not run |

## Where the misses come from

| work | distance from the roofline | what the profile shows |
| --- | --- | --- |
| the p99 | none calculated | 3 to 4% of jobs meet a stall, and their hedge goes to a replica with nothing cached, which takes 2 to 3 times the CPU. [On untidy and real lines](../storage/joints.md), expressions are a third to a half of the slowest jobs |
| a pasted query | in the store alone, a plain one takes [2.8 ms against 1.0](../storage/search-cost.md#the-roofline) | the gateway takes 31% of the figure above, which alone is past the goal. Matching and tallying take 22%, and finding and writing the lines 18% |
| ingest | plain lines take 4 times [the 3.8 µs calculated](../storage/ingest-cpu.md#the-roofline) | a third is building and over a quarter the kernel. On real lines half is building, mostly the index |
| disk | none calculated | a day-old real line has [9 bytes of text](../storage/ingest-cpu.md#disk), so even free text would miss |
| searches beside tails | none calculated | no profile was taken |

## By kind of search

CPU-ms for the newest 500 lines and the histogram of a new query. Each cell is Shardlight, then ClickHouse, then VictoriaLogs where it has a figure.

| kind | plain | container | real | untidy | plain, 6 hours |
| --- | --- | --- | --- | --- | --- |
| `pasted` | 4.9, 63, 90 | 22, 141, 349 | 13, 83, 88 | 8.8, 98 | 68, 1,648 |
| `rare-id` | 3.3, 28, 119 | 4.9, 23, 33 | 8.3, 26, 15 | 3.0, 23 | 7.7, 53 |
| `busy-order` | 12, 190, 73 | 31, 277, 136 | 10, 68, 7.5 | 11, 345 | 44, 741 |
| `trace` | 4.2, 29, 19 | 5.2, 47, 24 | 19, 38, 42 | 3.4, 39 | 6.3, 109 |
| `service-errors` | 7.5, 27, 19 | 18, 43, 25 | 7.2, 41, 2.5 | 10, 33 | 17, 53 |
| `phrase` | 5.1, 44, 20 | 9.2, 173, 261 | 16, 113, 169 | 6.5, 108 | 30, 371 |
| `host` | 9.3, 27, 63 | 28, 96, 245 | 11, 30, 32 | 18, 39 | 37, 62 |
| `substring` | 6.8, 93, 888 | 21, 180, 770 | 36, 310, 1,749 | 18, 659 | 27, 680 |
| `expression` | 11, 387, 735 | 28, 445, 899 | 53, 913, 1,943 | 31, 1,180 | 90, 5,007 |
| `broad` | 8.5, 73, 78 | 12, 368, 90 | 13, 40, 45 | 13, 120 | 46, 58 |
| geometric mean | 6.7, 62, 84 | 15, 124, 144 | 15, 78, 62 | 9.8, 114 | 28, 265 |

## Method

The machine is a 32-core AMD EPYC under KVM. Each node has 2 cores' worth of threads, 4 GB and default flags. The peers are ClickHouse 26.7 and VictoriaLogs v1.52.2, built without cgo, with one copy each.
Real lines and `history` ran on a crowded machine. The rest ran side by side, on cores of their own, with nothing else on the machine. [The journal](node-remeasured.md) has every run.

```sh
go run ./tools/bench --targets job --history 31m --duration 15s --shape plain
go run ./tools/bench --targets costs --history 30m --jobs 12 --shape plain --peer /path/to/victoria-logs --clickhouse DIR
```

- **job** is three runs with fresh seeds: 3 nodes, 3 shards, 50 jobs a second, live ingest, and 1% of requests stalling 500 ms. Each figure is of about 750 jobs, and the nodes hold only 31 minutes.
  No checked answer was wrong, but a time limit stopped the check of all three container runs and one untidy run. A fourth container run was checked, and right.
- **costs** is one run for each shape, with every answer checked. Its CPU includes the gateway, and the one shard returns all 500 lines, where a shard of a large fleet returns a few.
  Pasted queries vary most: compare the two samples of them above. For 6 hours, Shardlight and ClickHouse ran at the same time, with one seed.
- **segment** is one merged segment, from `BenchmarkWorkload -workload-dense` in `internal/storage/store`, against VictoriaLogs' size in `costs`. See [day-old segments](../storage/dense.md).
