# What a lost zone and a hedge cost

**Decisions.** Seals and merges first use only the time that searches leave. The words with a piece are found once, and kept. A table that gets only hedges builds no word filters.
Pages are checked in one pass. Groups of three stay. No format changed. **A replica that is seldom asked still costs three times what a busy one does.**

## The problem

With a zone cut, 30 machines completed 97% of 350 jobs a second, and the p50 took 20 s to settle. We blamed cold caches, and that was mostly wrong.

- **Cold caches were about an eighth of the first seconds' work.** A shard that had moved cost 2.6 ms a request in the first 2 s, about 2.1 for the next 20, and then 1.8. A node's own cost 1.5 to 1.9.
- **The misses followed two searches for six hexadecimal digits,** 0.65 s apart. They took 77 and 63 CPU-ms on the mean shard.
- **21 merges ended in 30 s on 20 nodes,** where the lines' rate calls for about five. A replica that takes over a shard is searched hard, and so [merges early](ordinary-job.md#early-merges), just when its node has least room.
- **The benchmark's shard was not a fleet's.** It had all the lines of each trace and session, so IDs repeated. In a fleet those lie on different shards.
  A full segment of container lines then takes 72 MB in place of 40, and has four times the words. `BenchmarkShard` now has `-shard-spread` for that. Among 600 shards it takes 76 MB.

## What a warm replica has

These are CPU-ms a job on the benchmark's old container shard, with parts of the cache switched off in a working copy. Each is one run.

| the cache has | MB | mean | p99 |
| --- | --- | --- | --- |
| everything | 267 | 1.0 | 6 |
| no chunks of files | 105 | 1.5 | 10 |
| nor inverted lists | 57 | 1.5 | 10 |
| only dictionaries, slot words and the like | 34 | 2.3 | 15 |
| only chunks | up to 268 | 1.8 | 10 |
| nothing | 0 | 4.3 | 22 |
| whatever one job in 50 earns, beside a busy replica | | 5.3, 6.6 | 20, 29 |

So a replica that got only hedges did worse than one with no cache. Up to a quarter of its time went to the memory table's word filters, which pay only from about ten searches a second.

## What each change gained

`BenchmarkShard` with `-shard-fleet 30 -shard-spread 30`. The builds ran at once, and changed cores ten times a second. Two copies of one build differ by up to 3%.
For a lost zone, a cold replica gets one job for two of a busy one, for 10 s, with 500 MiB of cache as on those machines. For hedges it gets one for 25, twice a second, with 256.

| container lines, three seeds: mean CPU-ms | before | after |
| --- | --- | --- |
| a lost zone: the replica that takes over | 1.30, 1.42, 1.52 | 1.24, 1.31, 1.43 |
| and the node's own | 0.86, 0.87, 0.87 | 0.78, 0.79, 0.80 |
| hedges | 3.6, 3.7, 4.1 | 2.7, 2.6, 3.0 |
| and their p99 | 18, 18, 17 | 17, 15, 17 |

A lost zone gained nothing on plain or real lines, and 1% on untidy ones. Without `-shard-spread`, untidy hedges went from 4.3 to 3.3, and a warm shard did not change.

| change | gain by itself | price |
| --- | --- | --- |
| The words with a piece are found once, for slots and text, and kept | 7% and 12% of a lost zone's work; 22 to 29% of substrings' | up to 50 KB a piece and segment. Substrings no longer need the list of slot words, of 7 MB a segment |
| Filters are built only once searches could have kept up with the table | 22% of a hedge | after a sudden rush, a full table waits for about 250 terms |
| One pass checks pages and closes them up | 30 GB/s against 13, with a copy. It did not show in the mean job | needs AVX-512's carry-less multiplication |
| A full cache takes the chunk around up to 8 pages later, as it did for 2 | 1%, and 5% of the garbage | |

## Background work

A merge waited for searches for 4 ms, and then took its turn. That is a fifth of a core, or a tenth of the node. It does not delay one request much, but it tips a node that is nine tenths busy.
During merges, over nine tenths of the slowest requests' time was the queue. Now seals wait up to 50 ms for each turn in their first 3 s, and merges in their first 30.
Work that has had no rest since then takes its fifth again, so a backlog is delayed only once. The price is that a busy node's merge holds its memory for up to 30 s more.

Checking a new segment's checksums also had no pause, which was one stretch of 20 to 70 ms in each merge.

Two real nodes of two cores, with TLS, a fleet's lines, live ingest and 1% of stalls, served 550 jobs a second for 28 s after the third was killed. The builds ran in turn, and differ by all or nearly all of this page's changes.
Other programs shared the cores, most of all in the first pair, so only the first row is firm.

| two pairs of runs | before | after |
| --- | --- | --- |
| background work's share of a core, while requests queued for over 30 ms | 22%, 28% | 8%, and hardly any such time |
| jobs complete | 67%, 100% | 97%, 100% |
| jobs' p99 in the second pair, ms | 199 | 84 |
| a request's p99 and p99.9 there, beside nothing | 120, 191 | 58, 101 |
| beside a seal | 167, 222 | 44, 68 |
| beside a merge | 115, 204 | 44, 111 |

At 450 a second the noise decided: the old build completed all, one without the waiting 82 and 86%, and the new one 100 and 97%.
At 150 a second and three times the lines, a request's p99 beside nothing, a seal and a merge went from 22, 38 and 37 ms to 16, 15 and 25. That is one run each, with one merge, and its worst request went from 77 to 124 ms.
Nodes peaked at 814 to 828 MiB before, and 811 to 833 after.

## Requests that start over

On 30 machines, 0.6% did when calm, 2% at 500 a second, and 3% with a zone cut. That is [the early start's rule](early-start.md): a peer listed a batch that came after the snapshot.
A shard takes ten batches a second, so 3% needs only 3 ms between the snapshot and the peer's look, and a busy peer looks later. We inferred that from the rates, and did not trace it.
Such a request finds its matches remembered, so nothing was changed.

## Placements that overlap

With separate groups a slow machine has two fellows. If shard i lies on nodes i, i+1 and i+2 it has four, and with i+5 as the third it has six. Load can then pass from node to node.
`BenchmarkOverlappingPlacement` gives each the same machines and searches. Load is a share of the slowest separate group's speed. Cells have the p99 in ms, and the share that was refused or lost its lists.
30 nodes have four seeds, and 300 one.

| nodes | scene and load | 2 peers | 4 | 6 |
| --- | --- | --- | --- | --- |
| 30 | uneven machines, 65% | 185 | 169 | 151 |
| | 80% | 379, 0.1% | 283 | 239 |
| | 90% | 557, 28% | 445, 3% | 335 |
| | a zone dead, 65% | 402 | 339 | 259 |
| | 80% | 604, 42% | 493, 8% | 391 |
| | 90% | 666, 37% | 620, 26% | 576, 16% |
| 300 | uneven machines, 90% | 558, 16% | 447 | 368 |
| | a zone dead, 80% | 595, 53% | 467 | 414 |

So six peers serve about 10 to 15% more. But two failures [meet three times as often](../cluster/placement.md#failures-that-meet), and with four peers twice, and each such meeting makes every search partial.
**It was not built.** It is the next thing to try if capacity comes to matter more. The model has no relays, but each node would still be the first replica of one shard.

## Not kept

| idea | result |
| --- | --- |
| Keeping a costly term's rows from its first use | nothing, and 1% on untidy lines. See the commit "Keep a costly leaf's rows from its first use" |
| Admitting small items without credit | under 1% |
| Building the costliest items after 10 to 25 misses, in place of 24 to 55 | 2% for the replica that takes over, and nothing for the node |
| Running a sample of a node's searches on its other replicas | not built. A replica with one job in ten cost 3.0 ms against 5 to 6, and two such would add half to a calm node's searching |
| Mapping the files | not built. System calls are a fifth of a hedge, and [the objections](../storage/engine.md#pread-against-a-mapping) stand |

## What is left

- **A hedge has no large part left.** Reading the file is 23%, scanning the memory table 15%, and listing its fields' names 5%, or 25% on untidy lines. It also remembers few repeated queries.
- **A piece of an ID reads about 190 MB** on a fleet's container shard, and takes 40 to 50 CPU-ms here. [The goal of 20](../storage/costly-queries.md) was measured on the smaller shard. [An index](../storage/pieces-of-ids.md) has since cut that.
