# What receipts and the new readings cost a search and a write

The goals were ingest CPU and the main job within 5% of 0.3.3, and the median acknowledgement within 3 ms. **The acknowledgement meets its goal. Ingest CPU misses it, and so does the main job on container lines.** The fixes stay, since a right answer comes first.

Each column has three runs on a quiet AMD EPYC, in turn with the other build and with the same three seeds. Both builds were driven by the new [generator](honest-generator.md), through `tools/load/pinned`. So the left column is also the baseline for later speed work.

## The main job

The two shapes ran at once, on separate cores of one machine. None of 9,613 sampled answers was wrong. A few of 0.3.3's jobs got 400 for [quoted JSON](../bugs/fixed/bug-quoted-json-is-refused.md), and count as incomplete. CPU is the nodes', for a complete job and shard, with ingest.

| container | 7ca0bd1d | db382108 |
| --- | --- | --- |
| loading, nodes' CPU-s | 278, 261, 264 | 272, 277, 277 |
| 50 jobs a second: p50, ms | 5.6, 5.7, 5.7 | 6.5, 5.8, 6.1 |
| p99 | 34.9, 47.6, 34.5 | 40.8, 38.0, 40.9 |
| CPU, ms | 5.31, 5.66, 4.89 | 6.34, 6.49, 6.08 |
| a node dead, 500 a second: complete, % | 99.98, 93.4, 92.3 | 99.8, 90.6, 87.3 |
| CPU, ms | 2.25, 2.36, 2.56 | 2.47, 2.55, 2.96 |
| 1,200 a second: served | 606, 619, 654 | 552, 591, 615 |
| CPU, ms | 2.16, 2.05, 1.89 | 2.33, 2.17, 2.03 |

| mixed | 7ca0bd1d | db382108 |
| --- | --- | --- |
| loading, nodes' CPU-s | 816, 786, 798 | 841, 805, 815 |
| 50 jobs a second: p50, ms | 8.6, 7.3, 8.1 | 8.7, 8.1, 6.6 |
| p99 | 286, 238, 189 | 484, 157, 174 |
| CPU, ms | 22.7, 18.7, 19.1 | 23.6, 17.6, 20.0 |
| a node dead, 200 a second: complete, % | 68.2, 68.9, 60.4 | 69.6, 71.0, 65.5 |
| 500 a second: served | 140, 118, 136 | 126, 150, 138 |
| CPU, ms | 9.4, 11.1, 9.7 | 10.3, 8.7, 9.5 |

On container lines the new build was worse for every seed: it served 5 to 9% fewer jobs. On mixed lines the ranges overlap.

At 50 jobs a second the three nodes use about 0.15 cores more. The receipts' writes explain only about 0.06 of that, by the next table. **The rest has not been traced.** The suspects are what receipts add to a search, which [was first five times slower](../ingest/keeping-receipts.md), and to merges after a bulk load. [A later trace](../storage/node-roofline.md#what-receipts-cost) mostly cleared the searches.

## Ingest alone

Keyed container lines for 20 s, with one job a second. Two senders in three send 300 lines a second, and the rest under ten.

| 6,000 lines in 30 requests a second | 7ca0bd1d | 3573bfcf |
| --- | --- | --- |
| acknowledgement: p50, ms | 5.1, 5.1, 5.6 | 7.1, 6.9, 6.4 |
| p99 | 8.7, 9.2, 10.3 | 12.0, 11.3, 10.8 |
| nodes' cores | 0.22, 0.18, 0.21 | 0.27, 0.26, 0.25 |
| gateway's CPU-s | 2.29, 2.25, 2.57 | 2.94, 2.73, 2.56 |

| 60,000 lines in 300 requests a second | 7ca0bd1d | 3573bfcf |
| --- | --- | --- |
| acknowledgement: p50, ms | 5.5, 4.5, 5.4 | 6.2, 6.3, 6.6 |
| p99 | 85, 15, 18 | 27, 43, 44 |
| nodes' cores | 2.01, 1.64, 1.86 | 2.14, 2.17, 2.23 |
| gateway's CPU-s | 14.9, 12.8, 14.9 | 16.1, 16.6, 17.2 |

So nodes pay 17 to 24% more, by the medians, and the gateway 11 to 19%. The gateway's part includes the new readings, which add 2 to 4% of its decoding's instructions. [The receipts' entry](../ingest/retry-receipts.md#cost) lists what is left to try.
