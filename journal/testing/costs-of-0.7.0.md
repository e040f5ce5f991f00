# What a node gained in 0.7.0, and what it cost

**No difference between a node of 0.7.0 and one of 0.6.0 is beyond the spread of these runs: the two builds' ranges overlap in every row.** Every goal for a node that was measured is still missed.
The third run of 0.7.0 had a crowded host, which widens its ranges, so a small gain or loss could hide in them.

Each cell has three runs on an AMD EPYC, in turn with the other build and with the same three seeds (9701 to 9703, and 9801 to 9803 for mixed lines). They are runs of `tools/load/pinned`, with two cores a node, 3.6 million lines a shard, `OTHER_CORES=10` and `CHECK=0.01`. The load tool of 14d4f47e drove both builds. The two shapes ran at once, on separate cores.

```sh
tools/load/pinned container 50:20 kill 800:10 1600:10
tools/load/pinned mixed 50:20 kill 300:10 900:10
```

None of 8,030 sampled answers was wrong: 4,290 of 0.6.0 and 3,740 of 0.7.0. CPU is the nodes', for a complete job and shard, with ingest. A dash is a percentile that fell on an incomplete job, which the tool prints as 2,000 ms. These runs do not print memory.

| container | 0.6.0 (a2edfb0d) | 0.7.0 (14d4f47e) |
| --- | --- | --- |
| loading, s | 59, 49, 53 | 54, 48, 59 |
| nodes' CPU-s | 296, 247, 260 | 276, 239, 283 |
| 50 jobs a second, all complete: p50, ms | 6.1, 5.4, 5.7 | 5.8, 4.7, 8.7 |
| p99, ms | 35.8, 26.0, 26.8 | 33.5, 20.9, 43.9 |
| CPU, ms | 9.17, 8.21, 7.75 | 8.44, 7.29, 11.32 |
| a node dead, 800 a second: complete, % | 96.7, 100, 100 | 100, 97.5, 85.7 |
| p50, ms | 32.8, 14.5, 23.3 | 126.9, 21.6, 104.9 |
| p99, ms | -, 209, 369 | 384, -, - |
| CPU, ms | 1.54, 1.38, 1.45 | 1.54, 1.50, 1.80 |
| 1,600 a second: served | 926, 1,088, 1,081 | 990, 1,104, 742 |
| complete, % | 57, 67, 67 | 63, 70, 47 |
| CPU, ms | 1.37, 1.15, 1.15 | 1.26, 1.14, 1.60 |
| answers checked, all right | 1,010, 975, 1,040 | 925, 810, 760 |

| mixed | 0.6.0 (a2edfb0d) | 0.7.0 (14d4f47e) |
| --- | --- | --- |
| loading, s | 149, 130, 134 | 142, 126, 167 |
| nodes' CPU-s | 780, 685, 698 | 751, 667, 864 |
| 50 jobs a second, all complete: p50, ms | 6.0, 5.1, 5.5 | 6.5, 5.1, 7.4 |
| p99, ms | 43.3, 34.0, 29.4 | 38.3, 28.4, 46.5 |
| CPU, ms | 12.32, 11.91, 11.04 | 14.11, 11.60, 15.67 |
| a node dead, 300 a second: complete, % | 100, 100, 100 | 100, 100, 100 |
| p50, ms | 10.4, 11.7, 9.3 | 12.0, 7.6, 29.7 |
| p99, ms | 136, 176, 118 | 350, 82, 274 |
| CPU, ms | 3.40, 3.45, 3.30 | 3.41, 3.27, 3.88 |
| 900 a second: served | 438, 444, 432 | 432, 490, 355 |
| complete, % | 48, 50, 48 | 47, 54, 40 |
| CPU, ms | 2.94, 2.88, 2.98 | 2.97, 2.60, 3.57 |
| answers checked, all right | 510, 385, 370 | 475, 415, 355 |

During the third run of 0.7.0, the machine's CPUs waited 114 s for their host, against 0.4 to 1.5 s in the other five. It is the worst run in most rows, on both shapes. The wait probably explains that, but when it fell is not known, so the run counts. No second set of runs was made.
In the two quiet pairs, 0.7.0 served 1% fewer to 10% more jobs in overload, took 3 to 7% less CPU to load, and had the lower calm p99 on both shapes. Two pairs do not show a gain.

The nearest thing to a loss is the step of 800 jobs a second on container lines, which begins 2 s after the kill. Its p50 is higher with all three seeds, the quiet ones too, and its median is 105 ms against 23.
That rate is near the two survivors' capacity, where a little more CPU makes a long queue. The cause was not looked for.
On mixed lines, the medians of the calm CPU (14.1 ms against 11.9) and of the p99 at 300 a second (274 ms against 136) are also above all three runs of 0.6.0. In both, the two quiet pairs disagree.

[The runs for 0.6.0](costs-of-0.6.0.md), of 94cd9664 on another day and with other seeds, served 970 to 1,189 and 370 to 473 jobs a second.

## The step of 800 again

That step was then run twice in a row after the kill, on six more clusters of each build (0.7.0 at 7e32072e), two at a time. None of 9,970 sampled answers was wrong. The seeds are 9901, 9951, 9902, 9952, 9903 and 9953, in that order.

| | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| the first 10 s: complete, % | 95.8, 92.7, 100, 100, 96.8, 96.3 | 100, 95.4, 97.8, 92.9, **76.3, 75.8** |
| p50, ms | 36, 142, 19, 14, 134, 96 | 137, 36, 84, 125, 125, 125 |
| CPU, ms | 1.59, 1.66, 1.42, 1.40, 1.58, 1.59 | 1.51, 1.57, 1.58, 1.68, **2.04, 2.04** |
| the next 10 s: complete, % | 100, 100, 100, 100, 100, 97.6 | 100, 100, 100, 100, **77.2, 81.4** |
| CPU, ms | 1.45, 1.47, 1.33, 1.35, 1.44, 1.58 | 1.47, 1.40, 1.42, 1.46, **2.04, 1.93** |
| seconds that each run's CPUs waited for their host | 60, 8, 1 | 2, 2, 4 |

The two clusters that ran together always moved together, which points to the machine. But 0.7.0 was worse in two runs of three, and its last was far worse with no wait for the host.

So we ran the same seeds once more, with 0.7.0 first in each pair, and 0.6.0's load tool. Every step of both builds was complete, and none of 5,005 sampled answers was wrong.

| | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| the first 10 s: p50, ms | 22, 10, 11, 12, 10, 12 | 11, 12, 14, 11, 14, 35 |
| CPU, ms | 1.37, 1.37, 1.43, 1.41, 1.33, 1.37 | 1.37, 1.40, 1.43, 1.38, 1.43, 1.54 |
| the next 10 s: CPU, ms | 1.27, 1.31, 1.25, 1.30, 1.32, 1.30 | 1.28, 1.28, 1.35, 1.31, 1.38, 1.35 |

The bad run did not come back with its seeds, so it was probably the machine's. **But 0.7.0's mean CPU is 3% higher in both steps,** with ranges that overlap. We did not find out whether that is real, or which change would cause it.

## The goals for a node

Pairs are container lines, then mixed lines. The ranges include the crowded run. The other goals for a node were not run.

| work | goal | measured | verdict |
| --- | --- | --- | --- |
| jobs a second, all complete, with a node dead | 1,200; 800 | all of 800 in one run of three; all of 300. In overload, 742 to 1,104; 355 to 490 are served | **missed** |
| CPU for a job on one shard, ms | 0.7; 1.0 | 1.14 to 1.60; 2.60 to 3.57, in overload | **missed** |
| p99 at 50 jobs a second, ms | 12; 15 | 20.9 to 43.9; 28.4 to 46.5 | **missed** |
