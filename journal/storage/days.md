# Hours and days

**Decision.** A long search keeps its matches while it works, reuses the field names of runs of segments, and cannot take over the cache.
Day-old files compress only the frames where that pays. No format changed. [Today's figures](../../docs/storage.md#long-ranges) are in the manual.

## Method

Earlier runs asked only for lines and a histogram, and their 14 days had small segments, none of them dense. That hid most of what follows.

`BenchmarkHistory` built six hours of each shape: 54 segments of 400 s, and 43.5M lines. A file system for tests then showed those files again and again, each time with
a directory whose times were six hours earlier, and in the dense form from the second day on. So 14 days had 3,024 segments and 2.44 billion lines: 41 to 297 GB.
`BenchmarkDays` asked one shard of 600 for the whole page, on two cores with a cache of 256 MiB, and with no network or ingest.
To run it, revert the commit "Remove the benchmark of repeated segments".

- **Cold** reads each waited for one of the same size from a 4.6 GB file that had left the page cache. The node kept its own cache, and the disk's host may cache too.
- **Cached** ones came from memory. A node of 4 GB cannot hold a day, nor six hours of untidy lines.
- A line recurs every six hours. So an ID was drawn from later lines when it had to be absent.
- Real lines came from a sample of only 42,000, which flatters them. A node's untidy segments are a fifth smaller than these.
- The machine was crowded, so times that differ by under a third mean little. Counts of reads vary by a few percent.
- Before and after, two days of plain, container and real lines gave the same totals, histograms and packed values. Only the cluster below was checked against the logs.

## Four causes

**A day was matched two or three times.** The histogram, the values and any part that was put off each go through the segments in order. The memo held 3 MiB, and dropped
the least recently used, which is always what comes next. It may now take 32 MiB while all plans of its kind have under 48.
That alone helped only the first few queries, since finished ones kept the room. So idle new plans go past 16 MiB, and a large repeated plan displaces other large ones first.
A busy node also dropped a plan one second into its search. Each report of progress now renews it.

| a day of plain lines, mean of a job, with all the changes | MB read | CPU-ms |
| --- | --- | --- |
| pasted | 440, then 244 | 295, then 194 |
| expression | 472, then 238 | 449, then 181 |
| broad | 547, then 258 | 271, then 125 |

**Field names were half of a search for a rare ID.** Their cache was of whole ranges, and a range that ends now is another after half a minute. Then every
segment was read again, with ten small reads if dense. Names are now also kept for runs of about 32 segments, in up to 6 MiB a replica.

| an absent trace, 14 cold days of plain lines; three runs in turn | median ms | slowest | reads |
| --- | --- | --- | --- |
| before | 512, 440, 451 | 669, 479, 482 | 36,000 |
| with all the changes | 110, 105, 92 | 475, 345, 343 | 10,000 |

The first search after a start or a delete still reads all the names. A delete drops the earlier runs, since each would keep up to 16 MiB of hidden rows in memory, uncounted.
A run has one list, so callers with different datasets or limits displace each other's.

**Unpacking frames was 69% of the CPU over 14 days,** and a third of that was reading Huffman tables for 4 KB each. One segment's frames, in MB and in ms to unpack them all:

| | plain: streams | plain: text, slots and index | untidy: the same |
| --- | --- | --- | --- |
| as they are | 0.88 | 10.9 | 130 |
| zstd if it saves a sixteenth, as before | 0.58, 2.1 | 10.4, 3.4 | 104, 185 |
| the same without Huffman coding | 0.66, 1.0 | 10.5, 0.9 | 124, 19 |
| zstd only if it saves a quarter | 0.63, 1.1 | 10.5, 0.8 | 117, 49 |

Neither simple rule suits untidy lines. So Huffman coding must now save a sixteenth by itself, and the arrays that every count reads, such as streams and intervals, are not compressed.
Dense files grow by 3.3% plain, 1.3% container, 5.3% real and 0.3% untidy, in the archive too. Each frame is compressed twice, which was not timed.
At first any frame that touched such an array stayed as it was. That bloated tiny segments, and two tests of the archive noticed.

| CPU-ms of a job over two days of plain lines, one of them dense; single runs | pasted | a service's errors | host | expression |
| --- | --- | --- | --- | --- |
| before | 365 | 227 | 1,423 | 1,184 |
| the larger memo | 390 | 164 | 1,183 | 795 |
| and the new frames | 278 | 79 | 360 | 449 |

The last row did not ask each query again, which also left its memos more room.
Keeping the last pages of the table of frames saved a further 30% of the reads, and no measurable CPU but for `host`.

**Long jobs did push the last half hour out of the cache.** Its rules stop one pass, but not ten a second. A long search's uses of chunks and other large items now count as if they were
some thousands of searches old. Reads of a half-hour job, after 15 s of 50 jobs a second:

| | no long jobs | one in five long, before | after |
| --- | --- | --- | --- |
| container, six hours | 11 | 66, 83, 71 | 20, 21, 26 |
| plain, a day | 2 | 81, 71 | 12, 13 |

The plain job's CPU fell from 1.3 ms to 0.8 or 0.9. The container job's CPU, and the p99 of both, changed by less than the noise. Nothing protects the system's page cache, and that was not measured.

## On a cluster

Three nodes pinned to two cores each held three shards of six hours, 131M plain lines. They took 6,000 more a second, 1% of requests stalled 500 ms, and 50 jobs a second each asked for 12 lines.
All jobs were complete, the 560 answers that were checked were right, and no node passed 830 MB.

| p99, ms | half-hour jobs | six-hour jobs |
| --- | --- | --- |
| alone, 15 s | 17 | |
| one in five long: the first 10 s, and two runs of 30 s | 30, 18, 24 | 117, 108, 146 |

## What is left

- Anything but an ID takes seconds over 14 days, and a cold day can take two. Three fifths of a cold search's CPU is system calls, for reads of about 10 KB.
- Several broad day-long queries within a second still outgrow the memos. Counting a segment's histogram and values in one visit would need no memo, but slow values would then hold up the histogram. It was not built.
- One host whose clock is a year ahead makes every segment reach outside the range. Leaving out its lines is 8 to 15% of a long search.

## Release 0.2.0

| work | shape | figure | ratio | goal | verdict | method |
| --- | --- | --- | --- | --- | --- | --- |
| a day of words, phrases and filters, cached; 174M lines | plain | medians of 5 to 66 ms; worst 266 | | 200 ms | missed by the worst pasted query, 1.3x | history |
| the same, cold | plain | worst 786 ms | | 1 s | met | history |
| a day of other shapes | | only shorter ranges | | 200 or 500 ms | not measured | |
| 30-minute jobs beside one in five over a day: p99 | plain | 23 ms; median 5.1, against 4.0 alone | | 2x | unknown: alone it was 97 ms, in a disturbed run. 4% of the day's jobs were incomplete | history |
| a rare ID over 14 days, cold; 183M lines | plain | medians of 58 and 75 ms; worst 118 | | 300 ms | met with small segments | history |
| starting with those 14 days, one replica | plain | 0.33 s | | 2 s | met with small segments | history |
| memory while searching them | plain | 559 MB | | 1.5 GB | met with small segments | history |

- **history** is `BenchmarkHistory` in `internal/read/serve`: one replica with no network, 10 jobs of each kind, and no check of the answers. Its 14 days have all 3,024 segments, but 183M lines and not 2.4 billion.
  Cold means that the files left the page cache. Over 14 days the node kept its own cache of pages, which flatters that figure.

## A day of each shape

This is the table that the manual summarises. It was taken with six hours of lines repeated.
These are the ms that one shard of 2,000 lines a second takes for the whole page over a day, which is 174M lines, on 2 cores.
Each cell has the median and the slowest of up to 10 new queries with the files in memory, and then of up to 5 from a cold disk.

| query | plain | container | real | untidy |
| --- | --- | --- | --- | --- |
| pasted words | 59, 410; 637, 2,370 | 96, 200; 793, 1,085 | 112, 420; 411, 686 | 91, 307; 247, 723 |
| a phrase | 25, 30; 68, 71 | 25, 31; 159, 166 | 40, 46; 135, 167 | 31, 40; 132, 141 |
| a service's errors | 24, 26; 45, 76 | 23, 36; 109, 155 | 16, 20; 28, 42 | 35, 48; 148, 148 |
| a host | 67, 113; 693, 827 | 103, 125; 884, 1,087 | 36, 71; 133, 213 | 108, 180; 527, 557 |
| a rare ID | 8, 11; 75, 141 | 15, 18; 96, 140 | 11, 59; 65, 237 | 18, 24; 67, 121 |
| a substring | 34, 98; 66, 328 | 60, 181; 250, 600 | 57, 484; 117, 1,441 | 157, 494; 240, 1,277 |
| an expression | 87, 182; 252, 1,178 | 103, 229; 684, 1,962 | 76, 253; 262, 429 | 138, 432; 852, 1,367 |
