# A merge copies its groups' columns, and every line is still built twice

**Decision.** A merge leaves grouped messages in their files, and takes their slots as columns (`pattern.Merger`). It copies numbers, translates words, and spells only IDs and slots whose kind changes.
The groups have the same bytes as before. That saves nodes 2 to 8% of a bulk load of plain or real lines, so **the goals for ingest are still missed**. Each design that would save more either slows searches or needs the replicas' logs to agree.

## The problem

Three copies of a real line take 1.69 times VictoriaLogs' CPU for one, and the goal is 1.2. In a bulk load, sealing was 47% of a node's CPU, merging 37% and appending 9%. On plain lines those were 42, 34 and 15%.
So about a third must go. Searches during and after a backlog may not get slower, and a node must stay under 1 GiB.

## The options

All figures are from three cores of a busy 32-core AMD EPYC. Real lines are only 42,000 samples. A job's CPU-ms are the mean from `BenchmarkShard`, in one run each,
with its history cut to 6 minutes, merges off and no warming. That is about 12 of the 17 tables that wait for a merge. None of these trials was committed.

| design | saves a node, on real lines | why not |
| --- | --- | --- |
| Keeping a backlog's tables in memory, and building one full segment | about 45%: 0.86 µs a line, in place of 2.3 | a job takes 10 to 13 ms, and 31 on untidy lines, against 1.4 to 2.3. The tables and their payloads take 200 to 400 MiB a replica |
| Sealing with no index | about 23%; 5% on plain lines | a job takes 14 ms against 1.5; on plain lines 5 against 1.1, and on untidy ones 73 against 1.2 |
| Sealing with groups of a quarter of the least size | 5 to 10% | a job takes 15% longer, and 7% on plain lines. With a sixteenth it takes twice as long |
| One replica sealing and merging for all | an estimated 40% | see below |
| One replica merging for all | an estimated 11%; 22% on untidy lines | see below |
| Merging postings | an estimated 3%; 10% on untidy lines | a word's first 500 occurrences in *each input* would have no [context](contexts.md), so phrases would test up to 17 times as many strings |
| **Merging groups as columns** | 2 to 7% | |

The first two could wait for a time with no searches. But the first searches would then pay in full, and a fleet with alert rules has no such time.

### Why replicas cannot share their segments

A segment is a stretch of one replica's log. Another can adopt it only if both logs hold the same set of batches before its start, and before its end.
We recorded each replica's order in a flat-out load of 3.6M plain lines into three shards, once for each row.

| gateways, connections | positions at which all three logs agree | lines until the next one: the mean by shard; the most |
| --- | --- | --- |
| 1, 16 | all | 1,000; 2,800 |
| 4, 64 | 29 to 37% | 8,000 to 32,000; 207,000 |

A table has 61,000 lines. So shared seals would work in a benchmark with one gateway. With four, on loopback, three tables can already pass with no place to cut.
A merge is long enough to find one. But each replica would have to split a sealed segment there, which takes back a quarter of the gain.
Each real line would also send 45 more bytes between zones, and an untidy one 340. And the check covers lines but not the index, so one machine's bad memory could spoil all three indexes.

## What was built

`BenchmarkWrite`, in CPU-ns a merged line, with the builds at once on one core. Each cell has two runs, or one. Differences under 4% are noise.

| | plain | container | real | untidy |
| --- | --- | --- | --- | --- |
| before | 662, 540 | 1241 | 1012, 960 | 5301 |
| groups as columns | 606, 487 | 1186 | 906, 850 | 5265 |
| and origins sorted from the files' own order, in the second run | 473 | | 890 | 5253 |

We expected a fifth on real lines. Spelling, scanning and parsing had been a third of the merge, but IDs, the filter of IDs, and values that were text in their inputs still need most of that.
Fields' values are still spelled, since a merge must find their repeats. Remembering a pattern's parts while joining values gained nothing clear, and was not committed.

Two clusters of three nodes and one shard loaded at once. These are the nodes' CPU-µs a line, until merges ended.

| | before | after |
| --- | --- | --- |
| plain | 5.11, 7.58, 6.92 | 4.89, 7.42, 6.36 |
| real | 7.45, 9.48, 11.43 | 7.33, 9.33, 10.63 |
| container | 11.2 | 11.4 |
| untidy | 38.6 | 38.6 |
| long | 613 | 498 |

On real lines a node also peaked about 45 MiB lower.

## Long lines

They are slow mostly for their size: indexing is nearly 60% of a node's CPU. The generator's messages repeat keys, which the gateway reads into arrays of escaped strings.
So that text is indexed three times: in the message, in the array, and in its elements. A phrase may match any one of those, so each needs its own contexts.

About a quarter went to parsing those arrays a byte at a time, and to listing their words for the memory table. Strings are now skipped eight bytes at a time, and an array that escapes only quotes is copied as it is.
That gives the row above. Tables also hold more such lines now, so the two loads did not merge quite the same ones.

## What is left

- `overload-ingest-nodes` served 50% of its capacity in one run, within its earlier range. The `burst` scenes take their capacity from seconds in which buffers fill, which no lasting rate can match. They were not run.
- With 2,000 small senders and 17,000 container lines a second, a node took half a core. Commits were 31% of that, appending 16%, sealing 13% and the runtime's monitor 11%. [Fewer commits would lengthen every wait](split-merge.md#small-senders).
- To share seals, segments would have to be free to overlap in their positions. Cursors, tails, expiry, damage and the archive all rely on their order.
