# Lend spare memory to the cache, build no line for nothing, and hedge sooner

**Decisions.** The cache may double while the node has memory to spare. A scan puts together only the lines that its round will send. A cluster of under ten shards hedges 2.5 ms sooner. No format changed.

## The cache

A fleet's shard has 330 MB of segments in half an hour, and a node that has taken over a lost zone's searches serves one and a half or two of them. Its cache had 256 MiB.
A larger one [had been given up](page-lines.md#the-larger-cache), since it took a node past a GiB beside a merge. But the node has since learnt to [shrink its cache](../bugs/fixed/bug-node-passes-a-gibibyte.md) then.

These are mean CPU-ms a job in `BenchmarkShard`, with `-shard-fleet 30 -shard-spread 30`. The three sizes ran at once. For a lost zone, a cold replica gets one job for two of a busy one.

| MiB | calm | a lost zone: the node's own shard | the one that it takes over | both |
| --- | --- | --- | --- | --- |
| 256 | 0.83 | 1.23 | 1.68 | |
| 384 | 0.81 | 1.08 | 1.43 | 13% less |
| 512 | 0.74 | 1.05 | 1.29 | 18% less |

The cache passes its size only while 160 MiB of its room stay free, so it slows no sender. With a limit of 3 GiB it had about 400 MiB, and 255 to 360 between the merges of four times the usual ingest.
With 6 GiB it can double. The price is that a busy node is nearer its bound: it peaked at 871 to 952 MiB, against 787 to 909.
With a flood of untidy lines on top of a full cache, two nodes peaked at 961 and 965 MiB, and one of the old build beside them at 957.

### On real nodes

Two nodes with TLS, a limit of 3 GiB and a fleet's container lines served 200 pages of 60 lines a second, with the third dead. One had this page's changes and [huge pages](huge-pages.md), and the other lacked only those.
They shared three cores, and changed places between runs. **The gain was 7%, far less than the benchmark's.** Each run lasted only 43 s from a cold start, and at that limit a merge takes back the spare cache. We did not trace the gap.

| CPU-ms | without | with |
| --- | --- | --- |
| the work of a request | 1.34, 1.39 | 1.25, 1.30 |
| the whole node for a job, with its ingest and merges | 3.59, 2.98, 3.32, 2.93 | 2.83, 2.94, 3.05, 3.14 |

Of 910 answers of another run with the changes, none was wrong.

## Lines built for nothing

On 30 real shards of plain lines, a page used 334 lines on average. The shards sent 1,046, some of them remembered, and put together 931.
Of those, 103 were not even sent: a scan read a whole chunk ahead, and its reach then held the last ones back. It now tries the reach on the chunk's keys first. That saves a ninth of the lines, and so about 1% of a job.

The rest is the margin by which a shard [avoids a second round](first-round-bytes.md#lines). A shard among 30 has 17 of a page's lines on average, and chance alone gives one of them 33.
We did not narrow it. A bulk load leaves a shard's history in clumps so large that it knows the fleet's rate only within 30%. By arithmetic, a margin of 1.3 in place of 1.6 would save three lines of 32.

## The tail at 50 jobs a second

Three nodes on two cores each, with TLS and 1% of requests stalling. With one node's AVX-512 switched off, the slowest jobs were short numbers and expressions, at up to 38 ms of work.
With it on, about two in three of the slowest 2% had waited for a hedge: 8 to 13 ms for the hedge to go out, and 4 to 8 for a cold replica to answer. So the delay was the larger part.

The slack in that delay changed every second within one run. Cells are the p99 in ms, and the share of requests that were hedges.

| slack, ms | 50 jobs a second, 1,300 each | 250, 1,700 each | 900, 4,500 each |
| --- | --- | --- | --- |
| 4 | 13.9, 1.0% | 16.6, 1.6% | 29, 2.1% |
| **1.5** | 11.6, 1.0% | 13.6, 1.4% | 74, 2.9% |
| 0 | 12.1, 1.2% | 16.7, 2.1% | 34, 3.5% |

The median hedged job took 11.0, 10.0 and 9.4 ms at 50 a second, and 14.7, 12.2 and 10.0 at 900. Each cell of the last column is only five seconds, and we did not trace its 74 ms.

## Against the goals

One run on three nodes of two cores, with TLS, container lines and 12 lines a job, had all of this and that hour's changes to matching. Every job was complete.
The p99 was 17.9 ms at 50 jobs a second. At 1,000 it was 57, and a job took a node 1.18 to 1.34 CPU-ms. At 500 with a node dead it was 121.
But the build from before that hour also met the first two goals, on the same lines, with 18.6 ms and 1.43 to 1.46. So the host's speed decides as much as these changes do.
