# Build fewer of a page's lines, and wait for them together

**Decision.** A shard stops its first lines once it has given more of the page than chance could plausibly deal it. It loads a line's scattered parts side by side.
On three shards that halves the cost of a page's lines, and takes a quarter off a node's job. A shard among 600 sends few lines, and gains about 4%, which is within the noise. The format is unchanged.
The figures below include a cache half as large again, which gave about 0.3 of the 2 ms saved, and [was not kept](#the-larger-cache).

## The problem

Lines were 23% of a node's CPU on 30 machines, and 45% on three. The profile of a real node showed two causes.

- A line waited for memory some fifty times, one after another.
- A shard of three built 255 lines for the mean job, whose page used 118 of them. [Its estimate](first-round-bytes.md#lines) goes by time, with margins that were chosen for 600 shards.

## The result

Three nodes shared three cores, with 3.6M container lines a shard, live ingest, and 1% of requests stalling. Old and new builds ran in one cluster, so they served the same jobs at the same moment, and they changed places between three runs.
Cells are CPU-ms a job, from `perf`, without seals and merges, one for each node and run. The machine was fully loaded, so only the ratios carry over. Of those runs' answers, 2,117 were checked, without substrings or expressions, and none was wrong.

| | before | now |
| --- | --- | --- |
| pages of 500 lines, 50 a second: a node | 7.9, 8.1, 7.7, 8.1 | 5.8, 5.6, 6.2, 6.2; 7.6 beside a merge |
| of that, its lines | 3.4, 3.3, 3.3, 3.1 | 1.7, 1.7, 1.8, 1.7; 2.4 beside a merge |
| the gateway, with its ingest, in runs by turns | 7.0, 6.0, 6.3 | 5.5, 5.4, 5.6 |
| pages of 12 lines, 150 a second: a node | 3.4, 3.3, 3.1, 3.1 | 3.4, 2.8, 3.4, 2.9, 3.0 |
| the gateway | 3.0, 3.0, 3.3 | 2.6, 2.5, 2.6 |

The price is memory. A busy node peaked at 905 to 942 MiB, against 782 to 816. Both builds had 384 MiB of headroom for garbage, which has [since been halved](../storage/background-tail.md). Disk and ingest are as they were.

### The larger cache

With it, and 192 MiB of headroom, a node on untidy lines reached 1,036 MiB at 500 jobs a second beside one ordinary merge. The old build, in the same cluster, had 873.
With 15 times the ingest as well, they reached 1,285 to 1,303 MiB, and 1,180. A member should stay under 1 GiB, so the cache is a twelfth of the memory limit again.
In that run a job of 12 lines cost 2.53 and 2.74 ms, and 2.66 on the old build, so untidy lines have lost nothing.

## What each change gained

These are µs for a page of 500 lines, in the functions that each change touches, over three runs. The node's rows before the share's are of a build without that rule.

| change | before | after |
| --- | --- | --- |
| copy all of a line's fields, and then check them for escapes in one pass; load a column's values together | 790 to 840 | 380 to 440 |
| prefetch every entry, where a read of over 32 had prefetched none; take slot words from the cache | 740 to 970 | 450 to 550 |
| find derived items without the cache's lock and map | 190 to 220 | 110 to 150 |
| a cache of 384 MiB, from 256: reads of the file, which partly lie in the second row too | 410 to 720 | 230 to 310 |
| look for a time only within its interval | 26 to 50 | 28 to 42: no clear gain |
| **a shard's share:** all work on lines | 2,470 to 2,580 | 1,630 to 1,780 |
| the gateway spells only the leading hosts, where it had put all 4,000 in a map | 690 to 720 | 140 to 150 |
| the gateway reuses a large reply's buffer: allocating, collecting and page faults, with the last row's garbage | 430 to 470 | 60 to 90 |

## A shard's share

Batches fall on shards at random. So a shard's part of a page is binomial, in clumps, and the lines that it has given show how large those are. It stops at a count that chance reaches in one search of a hundred.
That needs no rate, clock or lag. It only caps the estimate by time, which is far tighter where a few batches fill a page. A wrong guess costs a round, and never a line.

`BenchmarkShare` runs the real rule on modelled batches from 40 hosts. Each row is 200 searches for 501 lines.

| shards | matches a second | lines: before | now | in one round: before | now |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 | 924 | 621 | 100% | 100% |
| 3 | 300, for the last 100 s | 958 | 737 | 100% | 99.5% |
| 3 | 6,000 | 862 | 824 | 98.5% | 98.5% |
| 30 | 1 | 1,296 | 995 | 100% | 99.5% |
| 30 | 300 | 871 | 869 | 100% | 99% |
| 600 | 10 | 3,792 | 3,718 | 100% | 100% |

On a real shard of three, the mean job went from 255 lines to 177. Where shards have lately been added, the old ones have more than their share of older matches, so more such pages will take two rounds. That was not measured.

## Against the goals

- **Capacity.** One shard's three nodes shared one core, which is half of a node with all of its ingest. Both builds completed every job at 500 a second, with p99s of 350 and 260 ms.
  At 650 the old one completed 60%, and the new one 86%, so a complete job takes about 1.8 ms. These are single runs, and the jobs were spread over three caches.
- **A new query.** `tools/bench --targets costs` on container lines gave 0.084 of ClickHouse's CPU, against 0.115, in one run by turns. The goal is 0.05.
  With both builds running at once, on 8 minutes of lines, the new one took 0.91 of the old one's CPU on container lines, 0.89 and 0.96 on plain ones, and 1.10 on untidy ones.
  The added code was about 1% of the workers' untidy profile, where a line is mostly its block of text.
- **The p99** could not be measured on so loaded a machine.

## The roofline

A line still takes about 10 µs on that machine, from 13, against a floor of 2 or 3. A fifth is finding it and its key, 15% its codes, a quarter spelling its message and IDs, and 14% rendering.
A trace's ID is bit-sliced over 1 KB, so one value loads sixteen cache lines. On a node that has just started, a scattered line takes about a dozen small reads of the file.
Only a format that keeps a line's parts together would change either.

With 12 lines a job, no function of ours has 4% of a node. Matching is 38%, and packets, barriers and the scheduler together 18% at 150 jobs a second, and 11% at 500.

## Not kept, and wrong guesses

| idea | result |
| --- | --- |
| the heap in huge pages, again | nothing, beside two nodes without them |
| short reads of the file as raw system calls, which do not wake the runtime's monitor ("Keep short cached reads from waking the runtime's monitor") | about 30 µs a job. But a miss starts the disk's read, and if that blocked, the collector would stop the whole node |
| the larger cache within the old budget for the heap | the collector took back most of the gain |
| a cache of 512 MiB | with a node dead, it halved the reads, which saved about 4%. It would take a node past a GiB |
| that overlapping tables each read a whole page of lines | they read only 12% more than were sent |
| keeping each stream's fields as JSON | not built: about 700 bytes for each stream and segment, for at most a quarter of a line's cost |
| holding back syncs for small senders | not built. With 2,000 of them the log is 29% of a node's 0.56 cores, and to halve that would double their waits |
