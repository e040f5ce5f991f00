# The layout: patterns and byte planes, grouped by level and statement

**Decision.** Version 1 stored patterns and byte planes in blocks. [The present engine](../storage/engine.md) replaced that.

## The problem

Every job counts its whole half hour, which is 3.6M lines a shard, 50 times a second, on about one core. That
leaves a few nanoseconds a line, so text cannot be decompressed and scanned. The first engine (59b8e54, last at
443357e) did just that, with plain zstd columns of 4,096 lines in time order, and completed 2% of its jobs on 12 nodes
([baseline](../testing/baseline.md)). Its replacement (697ce89) splits each value into a pattern and numbers, and searches
them in place.

`tools/bench --targets T3,T4,T5 --scale 0.1 --jobs 5 --repeats 3`, 500,000 lines, on a crowded machine:

| | 443357e | 72a8e5f |
| --- | --- | --- |
| CPU-ms a job, geometric mean | 459 (459–573) | 4.7 (4.7–4.8) |
| a histogram alone | 638 (560–1,020) | 2.3 (1.7–3.2) |
| ingest, CPU-µs a line | 76 (67–82) | 7.8 (7.0–8.9) |
| disk, B a line | 39 (36–40) | 23 (22–23) |

That overstates the layout's share: the first engine was a simple one that nobody had tuned, and the later commit has
other gains. `noslots`, below, is the fairer rival.

## The contenders within it

They are at 64b33a0, and were measured as [the index's](index.md#how-it-was-measured) were. Searches are in CPU-ms, on
1.8M cached lines. Ingest is a replica's, in ns a line. The gateway's share was 1,020 to 1,200 for all but `noslots`
(1,300) and `nohex` (1,440).

| Variant | Ingest | Disk, B | Cache, B | `level:error 88-4123` | One service's errors | `/took 5\d\d ms/` |
| --- | --- | --- | --- | --- | --- | --- |
| **default** | 977 (948–1,056) | 17.2 | 37 | 4.1 (2.5–4.6) | 1.9 (1.8–3.1) | 1.7 (1.4–2.8) |
| `nokin`: time order, among lines with the same fields and slots | 1,010 (767–1,026) | 17.9 | 40 | 5.6 (4.9–6.5) | 3.2 (2.5–3.4) | 5.4 (3.8–5.7) |
| `nolevel`: grouped by statement alone | 908 (864–916) | 17.3 | 37 | 4.4 (2.1–4.6) | 2.7 (2.5–2.7) | 4.2 (3.6–4.7) |
| `byservice`: by service as well | 1,292 (1,226–1,371) | 19.1 | 58 | 9.2 (7.8–15.6) | 6.0 (5.2–7.0) | 6.3 (5.3–8.0) |
| `nocommon`: a batch's host and service kept for each line | 1,225 (1,129–1,325) | 18.0 | 44 | 4.9 (4.5–5.5) | 3.4 (3.0–3.8) | 2.0 (1.5–3.8) |
| `noslots`: dictionaries of whole values | 2,197 (1,868–2,226) | 28.8 | 225 | 7.4 (7.0–11) | 3.0 (2.2–4.4) | 22 (22–24) |
| `nohex`: hexadecimal IDs as text | 1,340 (1,195–1,589) | 23.0 | 125 | 8.4 (8.1–9.8) | 3.9 (3.4–4.7) | 11 (10–11) |
| `noshared`: a trace ID stored for each of its lines | 978 (832–1,072) | 25.8 | 37 | 4.6 (4.2–5.1) | 2.3 (2.1–2.9) | 2.3 (2.3–3.0) |
| `half`: blocks of 31,000 lines | 1,010 (876–1,113) | 17.7 | 42 | 4.9 (4.3–6.0) | 3.2 (3.0–3.2) | 2.4 (2.3–4.1) |
| `quarter` | 942 (924–989) | 18.4 | 49 | 7.9 (6.6–12.7) | 3.8 (3.7–4.0) | 3.8 (3.3–4.1) |
| `eighth` | 963 (929–1,016) | 19.4 | 58 | 13 (12–13) | 7.2 (7.0–8.4) | 7.0 (6.2–7.7) |

A search pays for each group and pattern more than for each line. So the largest block that 16-bit places allow wins,
and grouping by service, which is how the peer does well, loses even on a search for one service: it multiplies
the groups. A batch mostly comes from one host, so service and host are kept once a batch, with no configuration.
Grouping by level gains little over grouping by statement, which mostly implies it. It stays, as it costs no space.

## What the fleet's lines hid

We took a block's head, with its patterns and groups, to be small. Other shapes showed otherwise, at e43ceb2.
These are single runs of `tools/bench --jobs 10`, in CPU-ms a job:

| Shape | Cause | Cure (fe69f55) | Histogram, before | After | Peer |
| --- | --- | --- | --- | --- | --- |
| `long` | a long value is a pattern of its own, so the head was the whole block | long patterns go in text pages, read on demand and never cached | 1,068 | 6.8 | 2.9 to 5.3 |
| `wide` | each of 100 groups repeated 200 parts, which filled a table in a few batches | no grouping by statement past 32 fields; a table that is mostly groups is merged before it counts as full | 219 | 3.2 | 2.9 to 5.2 |
| `unique` | each line is a group, at 1,245 B of cache | none | 887 | 177 | loses lines |

We did not look into why `unique` gained. Text pages cost 6% more disk on `long`, as zstd sees 128 KiB at a time.

On `apache-access.log` a line takes 35 bytes, against 24 in the peer and 18 with `zstd -3`. The planes are 29 of those.
Its lines have some 25 numbers each, and a plane is coded without regard to its neighbours or to the line before.
Neither a higher zstd level nor leaving out the grouping changed that by more than about 2%.

## The cache

A hedge goes to a replica that nobody has been searching. Decoding its 60 blocks took 100 to 200 ms, so the hedge
was no quicker than the stall. A seal now leaves its block in the cache (c937935), without the pages of IDs, which are
a third of it. We then ranked those blocks above all others, so that an export could not push them out (fe69f55). That was
wrong for a cache too small for three replicas: the idle replicas' blocks would push out the ones in constant use. A
30-node run with 256 MiB, which refused two thirds of its first jobs, made us look. Blocks that are searched often now
come first (72a8e5f).

On 60 nodes with 3.6M lines a shard, the slow jobs were still counts hedged to an idle replica, at 110 to 260 ms. Timing
such a replica showed two causes. Its first text query made the sketches of 70 blocks, which took 95 ms and allocated 15 MB.
And the cache charged 47 bytes a line, some for memos that an idle replica never fills, so three replicas did not quite fit.
With sketches and step bitmaps made at the seal, and only what is used charged (9461969), that query takes 10 ms and a line
38 bytes. A restarted or rebuilt replica does the same in the background (c096737).
