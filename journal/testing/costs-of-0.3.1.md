# What the fixes of 0.3.1 cost a search and a write

Several fixes lie on those paths: the lease on the settings, marks that name their dataset, counts that are cut by bytes, and the watch on a disk's writes.

`tools/load/pinned untidy 200:10 50:10` ran on 30189e7e and on the fixes in turn, three times each, on an idle machine with 32 cores of an AMD EPYC. Each run loads 11 million lines.
Every job was complete, and no sampled answer was wrong.

| | 30189e7e | 9a25e2f6 |
| --- | --- | --- |
| loading, nodes' CPU-s | 565, 509, 514 | 507, 531, 486 |
| p99 at 200 jobs/s, ms | 47.5, 33.1, 46.3 | 36.0, 47.2, 49.1 |
| p99 at 50 jobs/s, ms | 21.6, 18.4, 22.9 | 19.3, 22.0, 25.1 |
| CPU for a job and node at 200/s, ms | 7.39, 4.83, 5.52 | 5.25, 5.48, 5.97 |
| the same at 50/s, ingest included | 5.42, 4.84, 4.82 | 5.19, 5.44, 5.32 |

The ranges overlap in every row. The last may hide a cost of up to a tenth.

The same, after the fixes to rules, retries and the reading of times:

| | 30189e7e | e8d528e7 |
| --- | --- | --- |
| loading, nodes' CPU-s | 516, 582, 565 | 509, 517, 510 |
| p99 at 200 jobs/s, ms | 35.9, 46.7, 44.9 | 40.7, 38.2, 40.0 |
| p99 at 50 jobs/s, ms | 23.3, 18.6, 22.3 | 21.0, 17.4, 18.2 |
| CPU for a job and node at 200/s, ms | 5.97, 7.02, 5.01 | 6.61, 6.36, 5.46 |
| the same at 50/s, ingest included | 3.73, 5.13, 9.36 | 6.20, 4.14, 4.84 |

These overlap too. The job has no rules and changes no settings, so it does not time masks, or the search for a first try.
