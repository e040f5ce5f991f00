# Fourteen days of segments on one node

**Decision.** A store keeps all of its segments open, and one flat list of them, with a summary of each 64 (4720052). The manifest stays one list in the log.
A member takes its memory limit from its machine or cgroup (306c9c3), and a node collects garbage at a quarter plus 128 MiB (821bc6a).

## Costs that grew with the segments

`BenchmarkManySegments`, on 3,000 segments that each have a line a year ahead, in µs on a crowded machine:

| | before | with summaries |
| --- | --- | --- |
| finding a batch, for each write and each pulled reference | 85 | 0.6 |
| choosing a search's segments | 50 | 2 |
| taking a new horizon | 12 | 0.05 |
| publishing a new list, once for each seal | 62 | 60 |
| encoding the manifest, once for each seal | 500 | 490 |

A heartbeat also sums the summaries. The last two rows still visit every segment, but a seal comes every 30 s and takes 150 ms. The manifest is about 60 KB, beside the 3 MB of batches that the
log took meanwhile. So we built no manifest of differences, which would be a new format. An interval tree was only reasoned about: it must be rebuilt at each seal, and 47 summaries are already cheap.

A host whose clock is stuck is not helped. Its one time is in every segment, so each of its batches is looked for in all of them.

## Starting

Three replicas of 3,024 segments open in about 1.1 s from a cold disk. Opening 16 files at once gained only a tenth here (1,167, 1,374 and 1,116 ms, against 1,071, 1,205 and 1,073),
because 2 cores are the limit. It stays for disks with a longer wait: at 1 ms a read, 6,000 reads in a row would take 6 s. That is reasoned.
Opening lazily was not built. It needs each segment's times in the manifest, and the first search of old days would make three reads a segment and not one.

The segments had 20,000 lines each, since full ones would take 63 GB a replica. Their directories take 5 KB, and those of full segments 10 KB, or 20 to 30 on untidy lines.

## The collector

A day's search allocates about 10 MB, mostly frozen sets of matches, and every collection empties the pools of buffers. In the mix of [long searches](long-searches.md), one run each:

| heap allowed | p50 and p99 of 30-minute jobs, alone | beside day jobs | day jobs complete |
| --- | --- | --- | --- |
| 40 MiB, about what a headroom of 24 gave | 13, 84 ms | 47, 779 ms | 35 of 75 |
| 220 MiB | 9, 61 ms | 24, 80 ms | 68 of 75 |

We first chose a headroom of 192 MiB plus half. The fault tool's `overload-ingest-nodes` then took a node to 1,059 MiB, past its limit of 1 GiB.
With 128 MiB plus a quarter it took 804 (one run each). A limit of 1.5 GB on a machine of 4 would also have held it, but a node that really needed more would then spend half of its CPU collecting.

## Not done: damage

One damaged segment still clears the replica's cursors, and it lists its peers' whole logs. With all nine replicas of the test above doing that at once, they were proven after 45 s.
Listing only the lost segment's times needs those times in the manifest, a durable record of them, a new field in a pull, and a new case in the proof's model. It was only reasoned about.
