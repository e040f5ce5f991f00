# A bulk load is built once, and a batch's repeats are found once

**Decision.** While tables fill quickly and nobody searches them, keep them in memory, and seal a *pile* of them straight into a
full-sized segment (c139edb). List each batch's distinct fields at the gateway, so that replicas only copy (5476402). Keep one builder
for seals and merges, with its large lists outside the heap (7da93fe). Keep the format of segments, and the sizes at which they merge.

Piles were later removed, since they [took a node past 1 GiB](../bugs/fixed/bug-node-passes-a-gibibyte.md).

## The problem

Three copies took 1.5 times VictoriaLogs' CPU for one on plain lines, and 2.6 times on real ones. The goals are 0.7 and 1. A bulk load
was half as quick as at b2e3646. `perf` on the real processes of `tools/bench --targets costs` gave these shares of 20.8 and 30 CPU-µs a line.

| | seal | merge | append | log | gateway | the scheduler, the wire and the rest |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 23% | 22% | 16% | 5% | 10% | 24% |
| real | 34% | 27% | 10% | 2% | 10% | 17% |

Each replica looked up every field of every line, and built every line twice. A day later it compresses the line once more.
The longest stretch of a merge without a pause was 13 to 50 ms, and a shard's three replicas sealed and merged at the same moments.

## The result

`tools/bench --targets costs --history 20m`, which is 2.4M lines a shard, with everything on four hyperthreads of a busy 32-core AMD EPYC.
CPU-µs a line for three copies, gateway included. The peer's own figure moved by a third between runs, so the ratios are rough.

| | 1d91ed5 | eedb6fd, with no piles | eedb6fd, three runs | against VictoriaLogs, in the same runs | goal |
| --- | --- | --- | --- | --- | --- |
| plain | 20.0 | 16.6 | 11.1, 12.5, 10.5 | 0.73, 0.93, 0.81 | 0.7, missed |
| real | 32.2 | 29.8 | 17.5, 15.9, 14.2 | 1.18, 1.52, 1.26 | 1, missed |
| container | | | 23.1, once, at 6afd17d | 0.72 | 1, met |
| untidy | | | 32.9, once, at 6afd17d | none: the peer's run gave no figure | 1 |

A run of plain lines at 6afd17d gave 1.08. Loads went from 164 to 265 thousand lines a second on plain lines, and from 114 to 197 on real ones.

**Most of that gain is for bulk loads only.** A shard that takes 2,000 lines a second, or is being searched, still builds each line twice. The column with no
piles is nearer to its cost. For that case the gain is a sixth on plain lines, and under a tenth on real ones.

Each stage, from `BenchmarkWorkload` with `-workload-history 8m`, as the mean of two runs, with the four shapes side by side. CPU-µs a line and copy, 1d91ed5 then eedb6fd.
Between those commits the text also got its joints, refrains and smaller blocks, which took back most of what the builder gained.

| | encode, once | append | seal | merge | a pile, in place of both |
| --- | --- | --- | --- | --- | --- |
| plain | 0.50, 0.56 | 1.08, 0.62 | 1.50, 1.30 | 1.28, 1.29 | 1.32 |
| container | 1.62, 1.68 | 4.08, 1.60 | 2.66, 2.34 | 2.46, 2.32 | 1.96 |
| real | 0.40, 0.48 | 0.84, 0.56 | 3.32, 2.90 | 2.22, 2.36 | 2.61 |
| untidy | 1.18, 1.36 | 2.64, 1.76 | 7.56, 8.38 | 5.06, 5.11 | 6.87 |

## What each change gained

The builder's rows are from `BenchmarkWrite`, with both versions running at once, as the median of four. Neighbours moved such figures by up to a half.

| change | gain |
| --- | --- |
| Piles | plain 16.6 to 11.1 µs in all, and real 29.8 to 17.5 |
| The payload lists each distinct field once. A replica hashes those, with their cache misses overlapped, and copies the messages whole | the column for appending above. A plain payload grew from 55 to 66 bytes a line |
| A table's messages are not copied. Lines are sorted by a rough time of 22 bits, and rows by one key. A group's words are copied together before they are typed. Lists lie outside the heap. These were made together | a seal from 1.44 to 1.17 µs on plain lines, and 3.5 to 2.3 on real ones. A merge from 1.66 to 1.46, and 4.2 to 3.1 |
| AVX-512 classifies text where it lies, and packs lanes. Pages are cleared in bulk (2354cc0) | a plain seal from 1.36 to 0.77, and a merge from 1.76 to 1.03, in a run that seems to have favoured it. Nothing clear on real lines |
| Escaped ASCII is indexed from the same scan, and an ID that the string before had extends its run (c5c6144) | not measured alone. Those two had been a fifth of a real build |
| Pauses in every long loop, and no large allocation on the heap | the longest stretch of a merge from 15 to 5 ms on plain lines, and from 48 to 5 on real ones. A seal's is about 1 ms |

Stretches of 20 ms came back when the machine's host had taken back free memory, and each new page cost 40 µs. Memory is now cleared 256 KiB at a time (bc503a6). We did not measure that again.

## Piles

A search of a pile scans it, so piles exist only while no search has covered a table for 30 s. The first search then pays for up to a
few hundred MB, until the pile is sealed, and senders wait meanwhile. At first any search counted, and one readiness check of an empty store stopped a node's piles.

A pile takes seconds to seal. Holding senders for that long would look like a fault, so the next pile may grow by as much as the sealing has probably got through.
Memory first counted only the tables, and a node with three replicas of container lines peaked at 1,534 MB. With their batches counted (14ed2d9), loads peaked at 1.1 GB on plain lines,
1.2 on container ones and 1.4 on untidy ones. So a node of 4 GB piles up three replicas of plain lines at once, but only one of long lines.
The simulation makes no piles. The store's tests crash one at every operation.

## Replicas out of step

A store's first table is cut short at random, so the replicas of a shard seal and merge at different moments, and a quorum or a hedge can go around one.
Background work also gives way to writes when nobody is searching, and flushes every 2 MiB, not 8. We did not measure these alone.
With the first of them, three one-core nodes at 6,000 plain lines a second and shard acknowledged with a p99 of 37 ms over 150 s, merges included, on a disk that others were using.

## The roofline

This is calculated. For a plain line, the gateway needs 0.5 µs to decode, 0.3 to compress and 0.3 for its sockets. A replica needs 0.15 to decompress and copy,
0.25 for its socket and its log, and [0.5 for one build](building.md#the-roofline). That is 3.8 µs for three copies, and we take about three times that on busy hyperthreads.
In the last profile of plain lines a third was building, a seventh appending and an eighth the gateway. Over a quarter was the kernel, in syncs, sockets, page faults and wake-ups, and no function had over 5%.
On real lines half is building, mostly the index of the 2% of lines that hold 41% of the text. The next large step would be [one replica building for all](who-builds.md), which could save a quarter on plain lines and a third on real ones.

## What lost

| tried | result |
| --- | --- |
| Merging every four fresh segments first, for the sake of searches (0a30bcb, out in be1571e) | With eleven small segments, nearly the worst case, a pasted query fell from 3.0 to 2.3 CPU-ms on plain lines, and by 4 to 20% on untidy ones. The mean gain is about half that. Merging took 1.8 µs a line in place of 0.8, and 11.8 in place of 4.9. That is a loss on untidy lines at 50 jobs a second, and a small gain on plain ones |
| Huge pages for the lists, cleared in a system call (not committed) | from 40% quicker to 15% slower, with stretches of 16 ms |
| MinLZ's next two levels for text (not committed) | 3 and 9% of real text, and 2 and 5% of untidy text, for twice and 70 times the CPU. Both decoded more slowly |
| zstd's two higher levels for day-old text (not committed) | 4 and 8% of real text, and 1 and 3% of untidy text, for 2 to 11 times the CPU |
| A dictionary of 256 KiB for day-old text (not committed) | 10% of real text and 8% of untidy text. That is 0.9 and 5 bytes a line, and each cold search would read the dictionary |

Two more were only reasoned about. Keeping a pile as payloads would skip the append too, but the first search would wait a second or more.
Merging groups as they are stored would help only the steady case, in which all of a node's merges take 1 to 3% of a core.

## Disk

Nothing here made segments smaller. A real line's 46 bytes were text 18.9, slots 10.1, times and line IDs 5.6, ranks 2.8, the index 6 and the rest 2.7. A day later it has 28.7, of which text is 9.
The goal is about 19, so even free text would miss it. On the newest day, zstd's blocks would save about 9 bytes of the 9 to 12 that are needed, but they are the slow blocks of a dense file. Search comes first.
