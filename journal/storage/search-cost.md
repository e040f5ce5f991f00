# What a search costs a node

**Decision.** Keep the segment's format, and make each pass over it cheap: [cached pages](page-cache.md), AVX-512 with plain fallbacks, one tally of streams for all
the fields that vary together, and a memory of what each repeated query has found. A new pasted query's whole page takes about 3 CPU-ms on plain lines,
and 5 on container lines, where it took 8 and 11. The goals for the p99 are still missed.

## The problem

On [the fleet](../testing/one-core-fleet.md), counts were 77% of a node's CPU, and pasted queries of common words made the p99. I had hoped for one hot spot, and the profile had none.
For a plain pasted query at d627d13, reads were 25%, tallies 17%, loops over sets of rows about 15%, the memory table 10%, spelling values 7%, and the rest was smaller.

Figures are from `BenchmarkWorkload` with `-workload-page -workload-lines 170`, over 3.6M lines, unless they say otherwise. The machine's other cores were busy, and one run varies by 20%.
So the later comparisons ran both builds at the same time, which agrees to about 5%.

## All of it

Mean and worst CPU-ms of 600 new pasted queries, in the second of three rounds. 65c72ca also has other work of the same hours, on phrases and field names.

| | plain | container |
| --- | --- | --- |
| d627d13 | 8.0, 64 | 11.7, 70 |
| 65c72ca | 2.8, 17 | 5.3, 35 |
| 65c72ca with no cache of pages | 5.4, 23 | 9.0, 43 |
| 65c72ca with no AVX-512 for lanes | 3.9, 43 | 6.3, 62 |

`tools/bench --quick --history 31m --targets job` on a quiet machine, one run each, with every answer checked. Each cell is the whole page's p50 and p99 in ms.

| | plain | container | plain, 500 jobs/s |
| --- | --- | --- | --- |
| [ca9faab](../testing/node-results.md), median of three | 18, 63 | 64, 1,034 | not run |
| 18d7022 | 9.5, 45 | 15, 92 | 50, 447, at 1.8 cores |
| 5e707aa | 9.0, 40 | 16, 69 | 13, 94, at 1.5 cores |
| dbfed74 | 9.3, 32 | 14, 61 | not run |

These are single runs of 750 to 4,000 jobs, so a p99 may be off by a quarter. At dbfed74 the same runs' other phases had p99s of 36 and 40 on plain lines, and 60 and 86 on container lines.

**`--targets costs` shows much less gain:** a plain pasted query takes 7.7 to 9.0 CPU-ms at dbfed74, against 10.3 before. That figure has every process, and one shard that returns all 500 lines, soon after a restart.
In a longer run the gateway took 31% of it and the control members 8%. Matching and tallying were 22% of the profile, and finding and writing the lines 18%.
So the gateway alone is past the goal of 2 ms as that tool measures it.

## What each change gained

| change | measured on | before | after |
| --- | --- | --- | --- |
| The cache of pages (4cc1225) | plain, container: pasted | 10.5, 14.9 | 8.8, 12.4 |
| Vector code for sets, and for each block of an array (87e915f) | the same, in the next run | 8.8, 12.4 | 6.3, 10.2 |
| One tally of streams for `service` and `host`, and kept dictionaries, with the cache and the vector code (570b7c3) | plain, container: broad | 11.1, 8.3 | 4.7, 6.5 |
| Vector code that walks the blocks' headers itself (18d7022) | ns for 64 rows: a range, a set, a tally | 12, 24, 43 | 4, 11, 32 |
| Numbers sieved at an expression's first hop, with the cache and the vector code (570b7c3) | plain, expressions | 18 | 7.9 |
| Sieves at every hop, and for the first digits of IDs (eebb7aa), with other work on expressions (80cee04) | real, `/TraceID: 3\d\d\d\D/` | 170 | 44 |
| Values summed by their stored hashes (23f4a5d) | share of a plain pasted query | 7% | 4% |
| The rows of each common word in the memory table (65c72ca) | plain: pasted, `1` | 3.9, 21 | 3.4, 16 |
| A cached list of a segment's stray rows (c4d79a0) | container: pasted, `19` | 4.3, 20.5 | 4.0, 17.4 |
| No upkeep of the memory table's indexes where searches are few (ca239d2) | container, a replica's first four jobs | 20.6 | 13.8 |
| Progress reported after 1 ms, with under ten shards (2b34ee9) | three nodes, container: the median hedged job's wait | 37 | 28 |

The memory of repeated queries, the comparing of slots by runs, and the vector code for pieces of IDs were not timed by themselves.

**A lane unpacks in six instructions.** Two masked loads take up to 16 words. `VPERMB` gathers each square of 8 by 8 bits, and `GF2P8AFFINEQB` flips it.
There is no branch on the width. So a range is one subtraction and one comparison, a set is a few `VPERMI2W`, and a tally is `VPCOMPRESSW` and then a plain loop.
I wrote no AVX2 forms. Without GFNI the transposition costs several times as much, and would gain little over the bit-sliced comparisons in plain Go.

**A repeated query used to gain nothing.** Its matches were remembered, but for one exact span of time. One host a year ahead gives every segment rows after the range's end,
so a range that ends now differed in each. The span is now first tightened to the segment's own spans. A memory table is searched only from where the last search stopped.
A tally is reused only if the rows are as many as the remembered matches, which shows that none is hidden or set aside.

## The roofline

One core here reads 4 to 7 GB/s from memory while the others are busy, and a dependent load takes 180 to 410 ns.

| plain | bytes touched | at 5 GB/s | measured |
| --- | --- | --- | --- |
| the mean pasted query | 4.2 MB of segments, and about 1 of the memory table | 1.0 ms | 2.8 |
| a short number, such as `19` | about 35 MB, estimated: most slots, and every row's stream and interval twice | 7 ms | 12 to 17 |

So the mean is about three times its roofline, and no item is above 5% of it. Passes over whole sets of rows add up to 15%. The worst queries are within about twice theirs:
90% of the samples in their inner loop stand on its two loads. To be much quicker they must touch less, which takes an index of short numbers.
I estimated that at 4 bytes a line, or 15% more disk, and did not build it.

## What makes the p99

With three shards, 3 to 4% of jobs meet a stall. So the p99 is about the 75th percentile of the *hedged* jobs, and not the 99th of the rest. In one run on container lines those were 51 and 33 ms.
A hedged job waits for the first reports, then for the delay, and then for a replica with none of its pages, matches or filters at hand.
That replica takes two to three times the usual CPU. Spreading first attempts over all three replicas would warm them, at three times the cache and fewer remembered queries. I did not try it.
The other slow jobs are single short numbers or letters, expressions that match much, and whatever runs beside those.

## Not kept, and wrong guesses

- **Huge pages** gained nothing; see [the cache](page-cache.md#the-loser-huge-pages).
- **Copying the live rows only when a word matches many** saves three passes of ten for each term, and gained nothing that could be measured: 3.2 against 3.3. It was not committed.
- **That the lines, the histogram and the values each matched again.** They already shared their matches. What they repeated was the tally, and spelling the hosts of each segment.
- **Running counts for each pattern** were only reasoned about. They would spare the histogram's pass, which is 3 to 6% now, and not the tally of streams.
- **That the collector or merges made the tail.** The collector was about 3% of a node's profile. In the runs that I took apart, the slow jobs were hedged or costly, or ran beside a costly one.
