# What a node gained in 0.5.0, and what it cost

With a node dead, three nodes serve **1.6 times as many jobs on container lines, and 3.1 times as many on mixed lines,** as at `7ca0bd1d`. Every goal for a node is still missed.

Each cell has three runs on a quiet AMD EPYC, in turn with the other build and with the same three seeds. They are runs of `tools/load/pinned`, with 3.6 million lines a shard. The two shapes ran at once, on separate cores.
None of 6,248 sampled answers was wrong. CPU is the nodes', for a complete job and shard, with ingest.

| container | 7ca0bd1d | 87487867 |
| --- | --- | --- |
| loading, nodes' CPU-s | not kept, 287, 305 | 280, 254, 260 |
| 50 jobs a second: p99, ms | 40.0, 38.7, 44.7 | 25.7, 29.3, 24.3 |
| CPU, ms | 5.4, 5.5, 6.0 | **8.7, 7.9, 8.4** |
| a node dead, 800 a second: complete, % | 64, 74, 62 | 96, 97, 100 |
| 1,600 a second: served | 636, 677, 583 | 962, 1,046, 1,074 |
| CPU, ms | 2.02, 1.86, 2.17 | 1.31, 1.20, 1.18 |

| mixed | 7ca0bd1d | 87487867 |
| --- | --- | --- |
| loading, nodes' CPU-s | 832, 819, 901 | 790, 742, 726 |
| 50 jobs a second: p99, ms | 246, 241, 413 | 38.1, 38.5, 40.3 |
| CPU, ms | 18.2, 20.1, 23.8 | 11.1, 11.8, 13.2 |
| a node dead, 300 a second: complete, % | 49, 45, 48 | 100, 100, 100 |
| 900 a second: served | 147, 170, 145 | 455, 454, 445 |
| CPU, ms | 8.89, 7.63, 9.02 | 2.83, 2.85, 2.88 |

**A calm node with container lines now uses half as much CPU again.** The likely cause is that [small segments are merged early](../searching/rushes.md) once searches begin, which here is just after a bulk load. [Receipts](costs-of-0.4.0.md) are a smaller part. The two were not timed apart.

What each change gained alone is in [matching without folding](../storage/matching-without-folding.md), [forms of query](../storage/forms-of-query.md), [places](../storage/places.md) and [the node's roofline](../storage/node-roofline.md). Those figures are from a crowded machine, and most are single runs.
On the held-out real logs, one shard's job went from 2.1 to 1.6 ms, which is far less than the gain on the generated mixed lines.
