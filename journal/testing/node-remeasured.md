# A node, measured again after the work on speed

**Decision.** Publish these figures in place of [the first ones](node-results.md). Every main job is now complete on all four shapes. The p99's goal is met only on real lines,
and the worst miss is now searches beside tails. [Performance](../../docs/performance.md) has the goals and the method.

## The main job

3bf0c7d took turns with b2e3646 and 697ce89, three times, all driven by 3bf0c7d's `tools/bench`. Each shape had 8 cores of a quiet machine. Real lines had 10 cores of a crowded one.
Each cell is p50 / p99 in ms, in the order run. Jobs were all complete unless a share is given.

| 3bf0c7d | lines and histogram | whole page | beside 31-minute jobs | beside tails | load, s | peak, MB | answers checked |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 7.4 / 30 | 8.3 / 30 | 7.7 / 27 | 7.4 / 40 | 28 | 1,181 | 12,644 |
| | 7.7 / 34 | 8.5 / 33 | 8.2 / 45 | 7.0 / 54 | 27 | 1,180 | 12,912 |
| | 8.0 / 29 | 9.0 / 34 | 8.6 / 30 | 9.1 / 55 | 28 | 1,194 | 12,829 |
| container | 11 / 49 | 12 / 50 | 13 / 51 | 15 / 71 | 58 | 1,140 | none |
| | 11 / 54 | 12 / 48 | 12 / 49 | 24 / 303 | 58 | 1,091 | none |
| | 14 / 61 | 14 / 58 | 14 / 54 | 23 / 194 | 61 | 1,135 | none |
| untidy | 10 / 57 | 12 / 86 | 12 / 86 | 16 / 173 | 85 | 1,658 | 12,434 |
| | 9.9 / 58 | 13 / 75 | 14 / 66 | 326 / 2,000, 92% | 85 | 1,733 | none |
| | 12 / 64 | 14 / 72 | 12 / 70 | 34 / 449 | 93 | 1,677 | 12,877 |
| real | 7.2 / 56 | 6.9 / 30 | 6.7 / 31 | 9.0 / 64 | 31 | 1,746 | 12,894 |
| | 6.6 / 41 | 6.0 / 30 | 6.7 / 38 | 8.3 / 73 | 29 | 1,762 | 12,992 |
| | 6.9 / 43 | 5.8 / 24 | 6.4 / 31 | 6.4 / 60 | 35 | 1,904 | 12,989 |

I allowed a run 230 s, which was too little for four of the checks. The second run's processors waited 37 s for their host, and the third's 15 s, against 2 s in the first. That may be part of their worse figures beside tails.

| older build | lines and histogram | whole page | load, s |
| --- | --- | --- | --- |
| b2e3646, plain | 12 / 78, 13 / 127, 11 / 91 | 37 / 293, 27 / 131, 27 / 136 | 28, 25, 28 |
| b2e3646, container | 4.8, 5.9 and 5.5% complete | none complete | 132, 116, 135 |
| b2e3646, untidy | 9.5, 7.5 and 5.5% | none complete | 115, 103, 112 |
| b2e3646, real | 13, 17 and 24% | 2.5, 0 and 4.9% | 22, 22, 24 |
| 697ce89, plain | 47 / 761, 38 / 2,000 at 98.4%, 36 / 900 | not run | 33, 29, 33 |

A local edit of the tool stopped the older builds after those phases, allowed their merges at most 20 s, which none reached, and printed the figures before the check. Their phases on shapes other than plain took 8 s, not 15.
They gave no wrong answer in these runs. In a small trial 697ce89's lists of values failed the check, so its whole page was not timed. The older builds' processors waited 75, 2 and 57 s for their host.

One more run was made at 18cee9b, which changes the sorting of a memory table's rows and the pace of erasure. Container lines had 16 cores, and phases of 10 s. Every job was complete, and no answer was wrong.

| 18cee9b | lines and histogram | whole page | beside 31-minute jobs | beside tails | answers checked |
| --- | --- | --- | --- | --- | --- |
| plain | 7.9 / 31 | 7.6 / 28 | 6.8 / 27 | 8.1 / 46 | 12,453 |
| container | 13 / 65 | 12 / 41 | 11 / 40 | 14 / 77 | 8,371 |

So some of the container lines' miss beside tails may come from sharing 8 cores with the tool and the gateway.

## Costs and history

`--targets costs` ran once at f834e79, and on real lines at c7674cd. The 6-hour load of plain lines cost 10.4 CPU-µs a line, against 15.4 for 30 minutes on four cores.
On untidy lines VictoriaLogs counted 3,578,331 of 3,623,607 lines, so its searches were not timed. It took 182 CPU-µs and 96 bytes a line.

`BenchmarkHistory` ran at c7674cd. Its cold jobs keep the node's own cache of pages: over a day, a service's errors read only 4 KB from the disk. So the manual takes the day's cold figure from
[the storage page](../../docs/storage.md#long-ranges). Over 14 days, cold pasted queries had a median of 0.7 s and a worst of 3.4 s, in five jobs.

## Not measured

We did not run the main job over hours of data, 6 hours on other shapes, or day-old sizes other than real lines'.
