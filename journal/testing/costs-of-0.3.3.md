# What the fixes of 0.3.3 cost a search and a write

These lie on those paths: a gateway's extra marks, the call of the rules, masks in long lines, and the watch on comparisons after `stats`.
The job is the last one of [0.3.2](costs-of-0.3.2.md), with rules, datasets, TLS and an archive, in three alternating runs. Every job was complete, and none of 5,950 sampled answers was wrong.

| | 30189e7e | 300f02df |
| --- | --- | --- |
| the whole run, s | 65.5, 67.9, 68.6 | 70.8, 68.1, 68.4 |
| loading, nodes' CPU-s | 123, 117, 114 | 111, 116, 112 |
| p99 while uploading, ms | 27.7, 20.3, 22.6 | 20.4, 25.0, 33.7 |
| p99 afterwards, ms | 14.2, 12.7, 18.8 | 15.0, 14.9, 14.5 |
| CPU for a job and node while uploading, ms | 11.55, 7.54, 6.70 | 6.59, 9.16, 10.71 |
| the same afterwards, ingest included | 2.59, 2.99, 3.36 | 2.78, 2.93, 2.89 |

The ranges overlap in every row. That includes the CPU while uploading, which had looked 40% higher in 0.3.2, and varies by more than that within each build here.
Three more runs of each, on the last fix, also overlap, with no wrong answer in 5,925. The whole run took 65.9, 69.2 and 65.6 s on 30189e7e, and 68.4, 66.3 and 66.0 s on f2cdce92. The CPU while uploading was 7.39, 5.67 and 7.04 ms, against 6.96, 8.84 and 7.89.
The job does not time retries or long lines. In single runs on a crowded machine, masking a line of over 1 MiB with 40,000 objects took 1.4 s where 0.3.2 took 0.1 s.
