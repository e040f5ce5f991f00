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
