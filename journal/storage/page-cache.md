# Cache the checked pages that searches come back to

**Decision.** Keep `pread`, and put a bounded cache of checked bytes in front of it, in chunks of 16 KB. It also holds small things that are
worked out from a segment, such as a field's few thousand values. Nothing depends on it, and nothing warms it. It landed in 4cc1225.

## The problem

On [the fleet](../testing/one-core-fleet.md), `preadv2` was 20% of a node's CPU. In `BenchmarkWorkload`, a new pasted query over 3.6M lines made 1,100 reads
of 4.8 MB on plain lines, and 1,700 of 7.4 MB on container lines. The system call, the checksum and closing up the pages were 25% of its time.
New queries differ in their words, but nearly all read the same bytes: the patterns, the rows' intervals and streams, and the slots of common statements.

## Options

| option | outcome |
| --- | --- |
| A mapping, copied and checked on each read | [tried before](engine.md#pread-against-a-mapping): it gains under 10% |
| A mapping with each page checked once | only reasoned. It needs the checksums moved out of the pages. The system may drop a checked page and read it again unchecked, and a fault blocks one of two processors |
| Fewer and larger reads | only reasoned. The copy and the checksum would remain, and sparse searches would copy more |
| Decoded columns, a byte or two a row | only reasoned. Vector code unpacks a lane in six instructions, so decoding is not the cost, and long searches would need a second path |
| **Checked bytes, as they are stored** | built. The reader is the same with a hit or a miss |

The first engine's cache failed because a miss cost a hundred times a hit. Here a search with no hit at all costs about twice one with no miss.

## What it gains

Mean CPU-ms for a new pasted query's whole page, with 170 lines, at 65c72ca. The two ran at the same time on a busy machine, three rounds of 600 jobs each.
The first round starts with an empty cache.

| | plain | container |
| --- | --- | --- |
| no cache | 5.6, 5.4, 4.8 | 9.4, 9.0, 8.6 |
| 256 MiB | 3.8, 2.8, 2.2 | 6.6, 5.3, 5.3 |

The later rounds repeat the queries, though with new plans, so they flatter the cache a little: they read 0.02 to 0.08 MB a job. With 3,000 different queries it was 0.08 and 0.25 MB.
When the cache first landed, before the other work, it gained only 16%.

## Details that mattered

- **Admit at the third miss, and only in place of something unused since the first.** A day's search then copies nothing, and repeated ones displace nothing that is in use.
- **Pace the admissions.** A chunk takes about ten times a page's read, mostly in page faults. The third run of a query admitted every chunk that its lines touched.
  I put down to that the few jobs whose lines took 30 to 120 ms instead of 2. Each piece of work now earns 24 KB of admissions, or about 1 MB a job (eebb7aa).
- **An index for each hot file.** The map and its lock were 6% of a node's CPU, as four misses in the processor's cache for each look-up. The index halves that (18d7022).
- **Chunks overlap by two pages,** so that no lane or block lies across two.

The price is memory: a node's peak on plain lines went from about 500 MB to between 530 and 700 at 18d7022.

## The loser: huge pages

On this virtual machine a dependent load from 256 MB takes 410 ns with pages of 4 KB, and 180 with huge ones. So I expected much from keeping
the chunks in huge pages. That is 8e5ebee, taken out in fb56f0a. Side by side, in the third of three rounds:

| CPU-ms | heap | huge pages |
| --- | --- | --- |
| plain, pasted | 3.09 | 3.06 |
| container, pasted | 4.37 | 4.52 |
| plain, `19` | 16.6 | 16.0 |

The scans wait for bandwidth, not for the TLB. Collapsing the whole heap into huge pages by hand gave about 14% in two noisy pairs of runs, and was not committed.
It needs the addresses of Go's arenas, and a huge page's first touch took 7 ms.

Prefetching a chunk that a scan will use whole (313be4f) gained 5 to 8% on `19` and nothing on the mean. It stays, since such queries make the p99.
