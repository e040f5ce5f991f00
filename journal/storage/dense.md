# Day-old segments are compressed, not rebuilt

**Decision.** Once a segment is a day old, copy it into a dense file. Its text gets zstd blocks of about 48 KiB. Everything else is
compressed in frames of 4 KB, and keeps its offsets. Nothing is sorted or indexed again, and the code that searches does not know
the difference. It landed in f28dd42. Newer segments get larger blocks where their text compresses well (78b4d4d).

## The problem

The searchable layout took 26, 48, 141 and 56 bytes a line on plain, container, untidy and real lines. The goals, from VictoriaLogs'
sizes, were about 23, 60, 90 and 22 after a day, and twice that before. Counting bytes by the code that wrote them gave these shares, in percent.

| | plain | container | untidy | real |
| --- | --- | --- | --- | --- |
| text | 2 | 6 | 59 | 58 |
| vocabulary and postings | 1 | 3 | 24 | 8 |
| slots, mostly IDs | 42 | 38 | 5 | 14 |
| times, line IDs and ranks | 31 | 17 | 5 | 15 |
| codes and streams | 17 | 28 | 5 | 2 |
| the filter of IDs | 5 | 6 | 1 | under 1 |

Three suspects were cleared. Batch IDs take 0.4%. Repeated messages are 3% of the bytes of untidy and real lines, so storing them once could
gain no more, and would cost every row a code. Values that are not plain are 12 to 15% of those bytes.

## What each change gained

Bytes a line in a merged segment, from `BenchmarkWorkload` at 12 minutes. `-workload-dense` gives the last rows.

| | plain | container | untidy | real |
| --- | --- | --- | --- | --- |
| before | 26.0 | 48.2 | 141 | 55.6 |
| rows sorted by service, whole IDs in the vocabulary, and smaller untidy merges, all for search or as its side effects | 26.0 | 49.6 | 147 | 56.6 |
| a value is plain if its escapes split no word (c06c283) | | | 147 | 53.0 |
| text blocks of 8 to 24 KiB, which aim at 3 KiB compressed (78b4d4d) | | | 147 | 43.6 |
| **dense** | **22.4** | **42.9** | **100** | **27.7** |
| the rewrite, CPU-µs a line | 0.2 | 0.4 | 1.6 | 0.5 |
| a pasted query, CPU-ms, before and after | 4.6, 13 | 7.7, 19 | 9, 23 | 4, 9 |

Plain and container lines meet the goal. Untidy lines miss it by a ninth, and real ones by a quarter. The filter of grams and the list of
names came later, and add about 4 bytes to an untidy line. Aiming blocks at 2 KiB left real lines at 49.5. Neither aim changed a search by more than
the noise, which was a tenth, over 600 queries.

## The options

| option | result |
| --- | --- |
| Frames alone, tried with `zstd` on whole files | 4 KB frames left 89% of plain and container files, and 16 KB ones 88%. High bit planes of sorted numbers are what shrinks. So frames are small, and those that save under a sixteenth are stored as they are |
| Text blocks of 192 KiB (f28dd42, out in 3c5e79e) | real 25.6 and untidy 97.2 bytes, but searches of 10.3 and 28 ms, against 8.8 and 23. Search comes first |
| zstd's next level, with those blocks (not committed) | 1 to 2% smaller, for 1.6 to 2 times the CPU |
| Building the segment again in another layout (reasoned) | It costs a third build on every replica, and a second search engine |
| Frames over the whole file, text included (reasoned) | One size cannot suit both: text wants 48 KiB, and a row's twenty small reads want 4 |

A read from a frame takes two reads of the file, as the table of frames is not kept in memory: that would be 20 KB or more for each of
7,000 segments. The filter of IDs stays outside the frames, so a search for a rare ID over 14 days still reads one page of each.

## When, and only once

Age is counted from the store's newest arrival, so it needs no clock. A dense file is never merged. So a segment becomes dense only when no merge would take it:
it is over a third of the largest size, or no new segment may join it within an eighth of the retention. Small segments on a quiet shard with no retention
therefore stay as they are. So does a segment within six hours of expiring.

The swap is the commit that a merge uses, so a crash leaves one form or the other. A salvage that finds both can keep either, since they hold the
same batches. It keeps the one with the higher number, and files need no generation of their own.
