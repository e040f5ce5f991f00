# The index: a filter for each block, and sketches of patterns

**Decision.** Version 1 had a Bloom filter for each block, and sketches of patterns. [The present engine](../storage/engine.md) replaced them.

## The problem

Two in five jobs ask for an ID that one shard in hundreds has, and neither the search nor its histogram can
stop early. One in ten asks for a substring or an expression, which no index of words can serve. The index is
built three times for every line, and on disk it competes with lines that take 16 bytes.

## How it was measured

64b33a0 has every contender behind `SEGMENT_VARIANT`, and b8f9c37 removes them. Each figure is the median and
range of three runs of `BenchmarkIngest` (600,000 lines) or `BenchmarkSearch` (1.8M lines in 30 cached blocks,
on a query that they have not met). They are CPU times on a crowded 32-core AMD EPYC, where runs differ by up to
a factor of two. Smaller differences mean nothing, except in sizes.

## Which keys

| Variant | Replica's ingest, ns a line | Disk, B a line | Cache, B a line | Rare order, ms | One host, ms |
| --- | --- | --- | --- | --- | --- |
| `nofilter` | 772 (731–894) | 15.8 | 35.5 | 6.2 (4.0–6.5) | 0.72 (0.37–1.1) |
| `words` | 1,045 (1,030–1,093) | 17.1 | 36.8 | 6.4 (5.9–8.7) | 0.91 (0.42–0.94) |
| `numberpairs`: and `88-4123` | 1,046 (1,010–1,055) | 17.2 | 36.9 | 0.26 (0.13–0.54) | 0.48 (0.27–0.50) |
| default: and `web-17` | 977 (948–1,056) | 17.2 | 37.0 | 0.21 (0.13–0.26) | 0.27 (0.22–0.49) |
| **`widefilter`: 16 bits a key, not 10** | 919 (782–966) | 18.1 | 37.8 | 0.27 (0.17–0.32) | 0.26 (0.14–0.26) |

Words alone do nothing for an order, as both halves are short numbers. Pairs cost 0.1 bytes a line. Nearly all
of the filter is trace and span IDs.

The wider filter shows no gain on 30 cached blocks. It is for a whole day, where 1% of 2,800 blocks are opened
for nothing, from disk. T6's median job took 295 ms with 10 bits (d377a73), and 70 ms with 16 (72a8e5f). That is one
run each on the crowded machine, with other changes between them.

At first every key was a hash of spelled text, and making them was a fifth of a seal in a node's profile. Keys of
numbers are now defined by their cells (d377a73).

## One lookup for each segment

`BenchmarkLookup` builds a sorted table from 33 bits of each key to a block, which one read consults. It counts about
120 orders drawn from the logs, a few of them busy, both ways.

| | Disk, B a line | Extra ingest, ns a line | Memory | An order, cached, ms | With no cache, ms |
| --- | --- | --- | --- | --- | --- |
| **filters, 10 bits** | 1.50 | | loaded with the block | 0.46 (0.43–0.51) | 9.0 (8.2–10.1) |
| lookup | 3.51 | 276–285 to sort | 256 KiB a segment | 0.38 (0.36–0.46) | 8.2 (7.3–9.3) |

It saves a tenth, because the time goes into the blocks that do hold the order. It would also have to be rebuilt
at every merge, where a filter is copied with its block. Postings of lines were not built: at 2.13 keys a line,
a 16-bit place for each adds over 4 bytes, to save a block search that takes about 0.2 ms.

## Substrings and expressions

We meant to skip blocks with trigrams. The same benchmark shows why that cannot work: 10 of the workload's 11
substrings and expressions have a true match in at least 29 of 30 blocks, and the last in 21. So the unit to skip
is the pattern, of which a block has about 2,700. Each has a 512-bit sketch of its trigrams, in memory only.

| Variant | `*exhaust*`, ms | `/took 5\d\d ms/`, ms |
| --- | --- | --- |
| `nosketch` | 6.9 (6.1–7.1) | 8.9 (7.1–12.4) |
| `nolasting`: sketches, with patterns judged again in each block | 3.0 (3.0–4.2) | 3.5 (3.1–3.6) |
| **sketches, and one verdict a pattern for all blocks** (c937935) | 2.3 (2.2–2.9) | 1.7 (1.4–2.8) |

What is left slow is text that could lie inside any hexadecimal ID. `*efaced*` first took 567 ms on 3.6M lines,
and 129 once it compared byte planes (72e9731). An expression of that sort still walks every ID, in about 500 ms.
A table that steps over two digits at a time was written with it, and was not timed against single digits.

## Memory tables

Their blocks had no filters, since most are merged within seconds. But with 60,000 lines a shard, matching was 41%
of a node's CPU. A block now gets one when 16 searches have wanted it (72e9731). A rare order on a table of 40,000 lines took 0.37 ms
(0.31–0.53) with `nolazy`, and 0.14 (0.11–0.24) with filters. The price is a burst: just after a backfill, every node
builds its filters during the same few searches, which was a quarter of the CPU of 150 nodes for some seconds.
