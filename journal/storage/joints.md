# Phrases are found by a filter of joints, and stack frames by their own postings

**Decision.** The text gets a Bloom filter of what stands on each side of a gap between words, and postings for the lines that
many stack traces repeat. Text that compresses badly goes in blocks of 2 KiB. MinLZ stays. Together these cost 14% more disk on the newest
day of untidy lines, and 5% on real ones. They took the slowest pasted phrases from 200 CPU-ms to between 10 and 50.

[Contexts and labels](contexts.md) have since replaced the filter of joints.

## The problem

A phrase was checked in every string that had its words, and one string costs a whole block. Of 400 pasted queries over half an hour of
untidy lines, 7 took 167 to 227 CPU-ms. Six were a frame that every stack trace has, where the candidates are true. The other, `"SELECT * FROM"`,
and every expression such as `/from 1\d\D/`, had mostly false ones. One job in a hundred sets the p99, and these were more.

## The roofline

Half an hour of untidy lines has 680 MB of text outside the patterns, which MinLZ decodes at 1.4 GB/s. So reading it all takes 0.5 s, and
the goal's 10 ms buys 2% of it. With no positions in the index, a phrase cannot cost less than one block for each true match that lies by itself.
That is 2 to 3 µs with its read, so 50 ms pays for about 20,000. `"to the"` and `/order 2\d\d\D/` are at that limit. A word needs no block:
its postings take 3 ns a byte, which is 3 ms for the commonest.

## What each change gained

`BenchmarkWorkload` in `internal/storage/store`, 3.6M lines, CPU-ms for the newest 500 and the histogram. Each figure is one run of 20 to 1,000 jobs,
on five cores of a crowded 32-core AMD EPYC. Runs of one build differ by up to a quarter. The first four rows also include a cache of pages (4cc1225), which landed beside them.

| change | shape and query | before | after | disk, B a line |
| --- | --- | --- | --- | --- |
| Joints, with 3 probes (1ed04f0) | untidy, `"SELECT * FROM"` | 227 | 39 | 151 to 157, with refrains |
| | untidy, `/from 1\d\D/` | 432 | 150 | |
| | real, `"0.1.0.0"` | 113 | 35 | 42.4 to 42.8 |
| Refrains (1ed04f0) | untidy, six common frames | 167 to 227 | under 25 | |
| 4 probes, and blocks of 2 KiB (2482b20) | untidy, `"to the"` | 92 | 49 | 157 to 170, with the next row |
| | untidy, `/for: 2\d{8}\D/` | 112 | 45 | |
| | untidy, one host's 500 lines | 8.4 | 6.4 | |
| Rare fields in the order of their rows (2482b20) | untidy, `in` | 41 | 22 | |
| The words of several phrases first (2482b20) | untidy, three terms such as `"Lyon',"` | 340 | 118 | |
| A zone ends at 40 KiB (8a539a5) | real, `/TraceID: 1\d\D/` | 100 | 52 | 43.4 to 44.5 |
| Refrains for expressions (80cee04) | untidy, `/java:8\d\d\D/` | 342 | 120 | |
| That, outlines, cached slot words and skipped chunks (80cee04) | untidy, 100 expressions | 42 | 26 | |
| | real, 100 substrings | 16 | 12 | |
| Pairs in text with escapes (3ae1f41) | untidy, a rare order over 4 hours | 42 | 4.4 | |

Sealing and merging untidy lines took 13.3 µs a line before, and 14.5 to 15.6 after.

A *joint* has three letters of each word, and not the words. An expression does not know where its first word starts, and three letters
need no look-up of suffixes. A number gives only its first digit and its length, so a list of IDs adds few keys.

## Options

**Another codec.** Most of a block's time is mispredicted branches, so we tried formats with fewer. These are one segment's untidy strings, in a loop:

| | 2 KiB: ratio, µs to decode | 8 KiB | ns a byte to encode |
| --- | --- | --- | --- |
| **MinLZ, fastest** | **1.93, 1.6** | 2.19, 6.2 | 1.8 to 2.0 |
| MinLZ, super fast | 1.67, 0.8 | 1.91, 3.9 | 1.3 to 1.4 |
| LZ4 | 1.81, 0.7 | 2.10, 3.1 | 2.5 to 3.4 |
| our own in plain Go, with fixed-width sequences, which can stop at any string | 1.87, 0.8 | 2.17, 4.6 | 3.1 to 5.3 |

Small blocks gained four times for 12% of the text's size. A codec would gain two more on half of a candidate's cost, and pay in ingest, which also misses its goal.
That comparison was a throw-away program, and is not in the history. Real text compresses 8.7 times in blocks of 24 KiB and 5.6 in 8 KiB, so the size follows the cube of the ratio.
With its square, real lines took 46.0 bytes and not 43.4, and were no quicker.

**Postings for pairs of words** would settle two words with no block, but a prototype had needed a third more disk. **Positions** would also need the gaps, since a phrase matches
its punctuation. **A dictionary of tokens** for each segment would make every string readable alone, but loses the repeats between neighbours that real text depends on. These were only reasoned about.

**The patterns' words in the vocabulary** would spare most searches the scan of the patterns. That scan is 5% of a pasted query over half an hour, and 12% over 4 hours. It was not built.

## Wrong guesses

- **That `BenchmarkWorkload` stood for real lines.** It stores the generator's records, but a gateway also takes fields out of JSON messages. Many of those are
  arrays, and the first filter let every array pass. `/Time: 2\d\D/` took 14 CPU-ms in the benchmark and 110 ms on a cluster. With the elements' joints in the filter (fd2bd05),
  the cluster's p99 on real lines went from 89 ms to 56 and 60.
- **That the filter of IDs worked on untidy lines.** A value with `%20` gave it every number as half of a pair, so nearly every order passed in every segment.
- **That zones of equal fill are enough.** Long lines that repeat themselves set few bits, so a zone grew to 170 KB and always had a true joint.

## On a cluster

`tools/load run` had 3 nodes of 2 threads, 3.6M lines a shard, 50 whole pages a second, live ingest and 1% of requests stalling. Each run had about 2,000 jobs, and all were complete.
All the processes shared five cores of a crowded machine, so a costly job on three nodes could starve the others. No quiet run was made.

| | p50, ms | p99, ms | a node's search, CPU-ms a job |
| --- | --- | --- | --- |
| untidy, at 80cee04 | 13, 13 | 85, 95 | 7.7 |
| untidy, at f05da44, on a busier machine | 15, 17 | 101, 122 | 8.0 |
| real, at fd2bd05 | 9.3, 9.5 | 56, 60 | 5.6 |

Those means are over the whole mix, with its repeated queries. A new pasted page took 9.7 CPU-ms on untidy lines in `BenchmarkWorkload`. The p99's goal of 50 ms was missed on both shapes.

## What is left

Expressions are a third to a half of the slowest jobs. `/ids=1\d{5}\D/` on untidy lines, and `/task 2\d{4}\D/` on real ones, match in most blocks. They take 150 to 400 CPU-ms the first time that
they are asked, of which a half to two thirds is reading and decoding blocks. Only an index with positions, or strings that can be read alone, would cure that.

The workload's check can raise a false alarm on real lines, as [its limits](../../docs/benchmarks.md#what-is-checked) say. One job in 2,000 did: its term was only in the decoded element of an array that the gateway had taken from the message.
