# A segment is built with one scan of each value, and no table of IDs

**Decision.** Keep one way to build a segment, for seals and merges alike: read values, split them, sort, write. Make each
step cheap, and do not add a second path that merges groups and postings as they are stored. It landed in 136c65a, f535893 and 2cb6d75. [Later work](ingest-cpu.md) has newer figures.

## The problem

Every line is appended, sealed and merged on each of three replicas. With [the new engine](engine.md) as first written, an untidy line
cost a replica 33 CPU-µs, so three copies took 2.5 times what VictoriaLogs is known to spend on one. The profile had three causes.

- A quarter was one hash table of all words. Most of its keys were IDs that are seen once, and each look-up missed the cache three times.
- Each value was walked a byte at a time, up to five times: to tell whether it is plain, and for its IDs, its pattern, its slots and its words.
- A sixth was copying and clearing memory, as buffers grew.

## The roofline

This is calculated from the kernels' speeds, for an untidy line of 260 bytes with about 45 words, 4 of them IDs. Classifying it twice takes 0.05 µs,
MinLZ 0.3, a cached look-up for each word 0.3, sorting its IDs 0.2, sorting its row and packing its numbers 0.2, and the page cache 0.15.
That is 1.2 µs, and about 0.5 for a plain line. A build now takes about 4 and 3 times that. What is left is spread thinly: no function has over a
tenth, and the largest are still cache misses, and the collector at up to a fifth.

## The result

`BenchmarkWorkload` with `-workload-history 8m`, 681d961 against ba4d026, three alternating runs on a quiet 32-core AMD EPYC. Medians, in CPU-µs a line.
Merges are per merged line. The earlier seal includes writing the log, so the later one does too.

| | append | seal | merge | a pasted query, CPU-ms |
| --- | --- | --- | --- | --- |
| plain | 1.09 to 0.86 | 2.1 to 1.4 | 2.2 to 1.5 | 2.6 to 2.5 |
| container | 3.0 to 2.9 | 3.9 to 2.4 | 3.2 to 2.4 | 5.3 to 5.3 |
| untidy | 2.6 to 1.8 | 9.7 to 5.4 | 22 to 5.2 | 7.8 to 7.5 |
| real, one run on a crowded machine | 1.35 to 0.7 | 6.2 to 2.9 | 7.3 to 2.7 | the same within noise |

The later commit also does more: it spells whole IDs in the vocabulary, and builds the filter of grams and the list of names.

`tools/bench --targets costs --history 16m`, once, at a load average of 60 to 140. These are CPU-µs a line for three copies, gateway included,
against VictoriaLogs' one. They leave out [the dense rewrite](dense.md), which adds 0.2 to 1.6 a copy a day later.

| | Shardlight | VictoriaLogs | ratio | goal |
| --- | --- | --- | --- | --- |
| plain | 15.4 | 11.5 | 1.34 | 0.7, missed |
| container | 42 | 54 | 0.78 | 1, met |
| real | 26 | 11.7 | 2.2 | 1, missed |
| untidy | 55 | none: its count lacked 2,090 lines | about 1.4, against an earlier 40 | 1, missed |

The goals for plain and real lines leave, by estimate, 1.5 to 3 µs a copy after the gateway. No design that builds twice on every replica fits that.
At a shard's 2,000 lines a second, a node with three untidy replicas spends 8% of a core, and 23% in a threefold burst.

## What each change gained

Single runs of the same benchmark at 12 minutes on a crowded machine, where a fifth is noise. Seal and merge, in CPU-µs for each line loaded.

| change | untidy | real | plain |
| --- | --- | --- | --- |
| before | 13.3, 21.5 | 6.2, 7.1 | 2.5, 1.2 |
| Package `lex`, which finds words from bit masks. Words in a table whose slots hold their keys and latest runs. IDs listed, then radix-sorted. These were made together | 9.5, 10.0 | 4.0, 3.9 | 2.1, 1.0 |
| Fetching a value's slots at once, counting rare names by hash, buffers sized beforehand, and no column in a memory table for a field that few lines have. The log's write, up to 1 µs, also left this figure | 6.9, 6.0 | 3.5, 3.3 | 1.7, 0.9 |
| A value is plain if its escapes split no word (c06c283). Real logs are full of `Service#164` | no change | 3.6, 3.8 to 3.0, 3.3 | no change |

The memory table had given a column to any field that 16 lines had. On untidy lines that made 128 nearly empty columns, which filled the table
after two thirds as many lines, and were then demoted at the seal.

## What lost

| tried | result |
| --- | --- |
| Huge pages for a merge's messages (in 136c65a, out in 38d4f06) | We expected fewer faults and misses to save a tenth. A plain merge took 1.14 to 1.32 µs with them and 1.23 to 1.57 without, on a quiet machine. An untidy one took 4.45 and 4.48 on a crowded one. That is too little for the risk of waiting while the kernel compacts memory |
| `lex` in the memory table, to tell plain messages (not committed) | 0.56 to 0.63 µs against 0.58 to 0.64 on real lines, and no better on plain ones. The time was the first touch of the bytes |

These were only reasoned about.

- **Merging groups and postings as they are stored.** Spelling and splitting again are about 40% of a merge, so this would save under a sixth of a line's cost.
  But a merge is where a pattern first gets enough rows for a group, and where text of one pattern comes together. In the prototype, unmerged real lines were a quarter larger.
- **Splitting at the gateway.** Scans are now a seventh of a build. Sending their results would enlarge the log, and a merge could not use them.
- **A dictionary of values in each payload.** It might save container lines 1.5 µs a copy. They meet their goal without it.

## Memory and pauses

`BenchmarkWrite` in `internal/storage/segment` runs the largest merge of each shape. The live heap peaks at 110 to 190 MiB, and 310 on untidy lines.
Messages and patterns take up to 230 MiB more outside the heap, so the collector's headroom does not multiply them.
We put the whole at 700 MB at most. The fault tool's `overload-ingest-nodes` took a node to 1,076 to 1,319 MiB before,
to 954 after f535893, and to 727 after 2cb6d75, in one run each. Its limit is 1 GiB. The collector's pace also changed in that time (306c9c3).

Sorts, packing and growing tables now pause. Of the stretches between pauses, 99% are under about 2 ms of CPU. The longest in a merge is still 10 to 120 ms.
Those that we traced end just after an allocation of many megabytes, so we take them to be clearing memory and helping the collector, which Go itself can preempt.
