# What the fixes of 0.3.2 cost a search and a write

These lie on those paths: a gateway's sync of its marks before each acknowledgement, its standing, the pairs that end a message, and the test for a crowd.
The method is [that of 0.3.1](costs-of-0.3.1.md). Every job was complete, and none of 200 sampled answers was wrong. The host was short of processors in the first run of each.

| | 30189e7e | cde3b177 |
| --- | --- | --- |
| loading, s | 131, 111, 98 | 115, 107, 107 |
| loading, nodes' CPU-s | 680, 570, 510 | 590, 552, 563 |
| p99 at 200 jobs/s, ms | 105.3, 94.0, 26.9 | 94.3, 38.1, 31.9 |
| p99 at 50 jobs/s, ms | 84.1, 27.2, 19.3 | 26.4, 17.3, 18.0 |
| CPU for a job and node at 200/s, ms | 7.94, 7.41, 6.44 | 7.87, 5.20, 5.95 |
| the same at 50/s, ingest included | 12.24, 5.85, 4.46 | 12.56, 4.62, 3.78 |

The ranges overlap in every row, and are wide enough to hide a cost of a tenth. The job does not time masks, LogQL, the search for a first try, or one acknowledgement on a slow disk.

The next runs have `teams.yaml`'s 50 datasets and 20 rules, a role, TLS and an archive in a directory: `pinned plain 20:10`, with `CHECK=1`. All 6,105 answers were checked, and none was wrong.

| | 30189e7e | 9802ef52 |
| --- | --- | --- |
| loading, nodes' CPU-s | 127, 118, 105 | 122, 102, 111 |
| p50, ms | 6.6, 6.5, 5.9 | 7.0, 5.8, 5.8 |
| p99, ms | 21.7, 26.0, 16.8 | 50.0, 41.3, 37.9 |

The p99 was about twice as high in each run. It is the second slowest of 200 jobs, while the nodes upload their backlog. So the same ran at 100 jobs/s, before a flush and after it:

| | 30189e7e | 03d9e6a9 |
| --- | --- | --- |
| p99 while uploading, ms | 26.7, 19.9, 23.6 | 21.2, 21.8, 26.0 |
| p99 afterwards, ms | 19.6, 12.3, 15.2 | 12.8, 18.6, 16.1 |
| CPU for a job and node while uploading, ms | 7.16, 5.58, 6.63 | 9.92, 9.57, 8.79 |
| the same afterwards, ingest included | 3.11, 2.60, 2.87 | 3.68, 3.37, 3.22 |

With 1,000 jobs a run the p99s overlap. But the nodes take about 45% more CPU while they upload, and 17% more afterwards. Neither has been traced to a fix.

Later fixes added fenced uploads, rough marks, wider masks and a check of hidden fields in searches. The same job then ran again, with `CHECK=0.1`. Every job was complete, and none of 5,935 answers was wrong.

| | 30189e7e | 6f095763 |
| --- | --- | --- |
| the whole run, s | 69.7, 68.5, 66.7 | 73.1, 73.8, 67.5 |
| loading, nodes' CPU-s | 120, 115, 112 | 110, 116, 118 |
| p99 while uploading, ms | 26.8, 17.1, 18.1 | 25.8, 22.0, 30.2 |
| p99 afterwards, ms | 15.2, 14.7, 13.8 | 14.5, 14.9, 12.5 |
| CPU for a job and node while uploading, ms | 5.39, 6.19, 5.97 | 6.37, 8.43, 9.19 |
| the same afterwards, ingest included | 2.49, 2.60, 2.49 | 2.28, 2.83, 2.90 |

The cost while uploading is still there, at about 40%. Afterwards the ranges overlap. The job does not time a bucket, cold searches or retries.
