# What a job costs a node beside matching its text

**Decisions.** Repeated plans are bounded by memory, and not by number. A narrowed search starts from the step before. Histograms are added up in a grid.
Searches pass over the rare fields where those are only receipts, and over a memory table's columns of IDs. Masked rows are taken out once. No format changed.

**The goal of 0.7 ms a job on container lines is missed.** With the new text index too, a job takes 1.3 ms where 0.4.0 took 2.25 beside it. The parts in this entry went from 1.16 ms to 0.92, against a floor of 0.13.
No part has more than about a sixth of what is left, and no function more than 7%.

## Method

`BenchmarkShard` with `-shard-spread 30 -shard-receipts -shard-live`, after 2,000 jobs of warming. The shard has 3.6M lines in range, in six full segments, up to six small ones and a memory table.
The processor is a 2.8 GHz Xeon with AVX-512, in a virtual machine whose other 29 cores were fully loaded and share its last cache. **One build took from 1.7 to 2.9 ms in different minutes.**
So the builds ran at once, on one core each, and changed cores twice a second. Builds that should be equal then differ by 1 to 2%. Parts are from `perf`, by the first matching function in each stack.
Every row below is one run of 4,000 to 30,000 jobs, mostly with the same seed, so only figures in one row can be compared.

## The roofline

These are µs a job on the plain mix. "Now" has all of this release's changes to matching too, and its new segments. The floors are the earlier study's estimates, from the bytes that must be touched.

| part | container: 0.4.0 | now | floor | mixed: 0.4.0 | now | what stands in the way |
| --- | --- | --- | --- | --- | --- | --- |
| text and its index | 764 | 130 | 18 | 13,109 | 1,092 | not this entry's |
| patterns and slots | 262 | 223 | 22 | 1,737 | 1,145 | not this entry's |
| fields' codes, cached terms, filters of IDs | 174 | 136 | 26, with the next | 596 | 323 | A pass over a column's codes for each new value. Each term also clears, copies and joins sets of 100 KB |
| the range of time, and keeping the matches | 138 | 121 | | 237 | 178 | Wrong clocks put some rows of every segment outside the range, so every set of matches is divided |
| the memory table | 124 | 81 | 15 | 446 | 168 | It has no index. Searches build its filters, and scan for pieces of words |
| the histogram | 222 | 149 | 11 | 442 | 318 | A few broad jobs count 100,000 rows or more, at 1 ns each. A sliding range counts its first segment again |
| values and names | 208 | 187 | 15 | 382 | 330 | The same rows' streams, and then 4,000 counters for each segment |
| lines | 127 | 119 | 18 | 266 | 186 | A line's parts lie in dozens of places, and some must be read from the file |
| plans and receipts | 46 | 48 | 40, with the next | 83 | 81 | About 40 allocations, in cold code |
| the server and the scheduler | 65 | 50 | | 318 | 157 | |
| the collector's own threads | 54 | 29 | | 548 | 130 | |
| the benchmark's requests | 46 | 47 | | 84 | 77 | |
| **all** | **2,231** | **1,320** | **165** | **18,248** | **4,186** | |
| allocations; KB of garbage | 1,752; 338 | 366; 126 | | 10,638; 1,959 | 683; 322 | Folding made most of the former |

**The floors count bytes, but much of the time seems to go to waiting for them.** A repeated `level:error service:x` costs 0.37 ms when nothing else is asked, and 0.64 within the mix. A rare ID costs 0.46 and 0.52.
A pasted phrase between two such jobs probably empties the core's cache of their code and of each segment's small structures. There were no hardware counters to show it.
The dearest functions are the allocator with 87 µs, reads of the file with 65, and prefetches with 43.
The next thing to try is for a job to visit each segment once, in place of three times, with sets that know where their rows are. That changes every cursor.

At 600 jobs a second a real node spends about 0.25 ms beside the search: 0.12 for its server, and 0.04 each for the wire, the barrier and Go's scheduler. At 50 a second those four came to 1.5 ms in 0.4.0, with what ingest adds to them, of which the runtime's monitor takes 0.3 to 0.45.

## What each change gained

| change | before | after | price |
| --- | --- | --- | --- |
| Repeated plans take 96 MiB, in place of 192 places and 64 MiB: the outage mix, ms | 1.44 | 1.31. Queries that never repeat gained 4 to 8% in that run, so about 4% is the change's | 74 MiB more in use |
| the same room against 16 MiB, with all other changes | 1.74 | 1.63; dashboards 16% | 69 MiB |
| A narrowed search starts from the step before, and new plans stay within 24 MiB: the outage mix | 1.47 | 1.28; narrowing jobs 27% | 22 MiB |
| Receipts' rare fields are passed over | 2.08 | 2.10: **nothing in the mean** | |
| The grid; values packed from those that have lines; one allocation for a source; none for a meter or for a segment without matches | 2.10 | 2.05 | |
| the last two rows together, in another run | 1.92 | 1.73, and 404 allocations for 528 | |
| Steps that cut an interval are found by a table of ranks: the outage mix | 1.70 | 1.64; the histogram 283 to 238 µs | |
| A memory table passes over columns with no letter past f: its µs on a replica with one job in 20 | 987 | 757 | one scan of those columns |
| the same on the busy replica | 80 | 63 | |
| Masked rows are taken out once for a plan, and their tallies are remembered | 1.9% of four nodes' profiles on 477 machines, and more in counting again | not measured, since the benchmark has no mask | a second copy of some matches |
| The heap is sampled an eighth as often | 1% of a profile of 0.4.0 | not measured | coarser heap profiles |

Two real nodes served 600 jobs a second of the outage mix for 35 s after the third was killed: 99.2% complete, at 1.74 CPU-ms a job and shard. They peaked at 876 and 888 MiB. None of 870 checked answers was wrong.

### Plans

The earlier study found 28% for a larger cache. Its mix had half as many refreshes again, all of them whole pages, and ran for 50 s at twice the rate.

A plan remembered every table that it had met, up to 3 MB, and each seal and merge leaves one that is gone. With 192 plans that did not matter. With thousands it would fill the room, so a plan now forgets the tables that it no longer meets.
A search over a day could have 32 MB only while all plans together were under 48. A cache that is always full would have ended that, so large plans have a list of their own.
Gateways' dictionaries grow with the memory too, parked sessions with the processors, and lists of names are bounded by bytes.

Narrowing helps only while the earlier plan is kept. By estimate that is 2 or 3 s at 1,000 jobs a second, and most of a minute at 50. **So in a rush it serves agents, and not people.** The outage mix narrows after half a second, which flatters it.

## What receipts cost

Release 0.4.0 used about 0.09 cores more than its receipts' writes explained, and searches were the suspect. They were mostly innocent.
Two clusters of three nodes ran at once on the same three cores, with 4 minutes of container lines, 6,000 lines and 50 jobs a second. Cells are the nodes' µs for a job and shard, from one run.

| | 7ca0bd1d | 0.4.0 |
| --- | --- | --- |
| searching, with the server | 2,374 | 2,265, of which removing receipts is 21 |
| appending and syncing | 596 | 806 |
| the replica and the wire | 424 | 513 |
| Go's scheduler and monitor, and growing stacks | 566 | 689 |
| seals | 611 | 786. Each step of a seal grew alike, so probably more of them fell in the 30 s |

So the further syncs, their replies and their wake-ups are 0.06 cores, as was known, and **they were not won back.** That needs [fewer writes](../ingest/retry-receipts.md#cost).
On a full shard, receipts made the benchmark's job 5% dearer: 2.30 ms against 2.20, side by side. They give every table a column of rare fields, and every other column rows that lack it.
The first is now passed over, though the gain was within the noise. The second still costs a pass for each new value of a field.

## A replica that gets only hedges

With one job in 30 it takes 4.8 to 5.0 ms, against 1.8 for the busy replica beside it, and twice the cache does not help. Of 4,660 µs, the memory table was 980, reads of the file 560, and the memory table's names 190.
With no cache at all a job took 4.2 ms, of which 1.36 were reads. Half of a read is the kernel's copy, and an eighth the checksum, so fewer system calls would gain little.
Only the memory table's part was cut here. Building its filters on every replica would save about 0.6 ms more a hedge, for about 1% of a core a replica. That was left, since a standby now keeps a second replica warm.

## Not kept

| idea | result |
| --- | --- |
| Admitting scattered chunks later, or fewer chunks, to a full cache of 170 MiB | 2.05 and 2.11 ms, against 2.08 |
| The program's code in huge pages ([patch](../rivals/huge-program.patch)) | the median job gained 5% and 2%, and the mean 2% and nothing |
| Counting a run of 16 equal intervals at once | 19 µs against 15. The runs are short, so the branch is mispredicted |
| Counting intervals from their bit slices, with no list ([patch](../rivals/tally-by-slices.patch)) | 46 µs against 43. Probably wrong clocks make most blocks five or six bits wide |
