# A segment is searched where it lies

**Decision.** Replace the block cache and its engine with one columnar file that is searched in place. Rows are
sorted by level, pattern, service and time. Frequent patterns are bit-sliced slots. All other text is compressed once,
with word postings. Reads are `pread`s of checksummed 1 KiB pages. It landed in 0ad3acd.

## The problem

The old engine was quick only while decoded blocks of short lines sat in its heap. With 1 KB container lines or
untidy ones, the cache held a few minutes, and every job decoded the rest. The new benchmark ([workload](../testing/workload.md))
measured b2e3646 with 4.8M lines a shard, once, on a crowded machine:

| | plain | container | real | untidy |
| --- | --- | --- | --- | --- |
| a pasted query, CPU-ms | 40 | 4,800 | 560 | 5,100 |
| jobs complete, % | 76 | 4 | 13 | 4 |

Throw-away prototypes had already compared layouts, in mean CPU-ms for a pasted query. Their code was never part of the project.

| layout | plain | container | real | untidy |
| --- | --- | --- | --- | --- |
| the old engine, all cached | 7 | 156 | 294 | 868 |
| patterns for every line | 2.3 | 3.7 | 24 | 69 |
| text and postings for every line | 23 | 43 | 36 | 23 |
| **the hybrid** | 2.0 | 3.7 | 6.2 | 10 |

They worked in memory, with no checksums, no `OR` or `NOT`, no partial ranges, and no way back to batches.

## Where this differs from the prototype

These were reasoned, and not built both ways.

| choice | the alternative | why |
| --- | --- | --- |
| Level first, then pattern | pattern first | `level:error` is then one range of every array, and needs no read at all |
| A row stores its *rank* in key order | its time and line ID | Ordering and tie-breaks become one integer comparison, and a range of time is a range of ranks |
| A message is whole | cut into a prefix and a rest | Matches across the cut were the prototype's subtlest code. A repeated stack trace makes a group by itself |
| A group's slots lie side by side, in two areas | a column for each slot | A UUID has five slots. Spelling one would take seven reads, and now takes two |
| Rare fields are one text value a row | a column of pairs | They share the text's compression and index, and need no structure of their own |
| One `table.Cursor` for memory and disk | two engines | Scans, counts, batches and merges are written once. An old block is searched by decoding it into a memory table |
| The memory table has no index | word postings | Postings cost 4 to 14 µs a line in the prototype, on each of three replicas. A vector scan of 16 MB costs about 1 ms at most |
| Up to 8 spans of time for each table | strays in a unit of their own | Ranks already put strays at the ends. Only the summary had to say where the gaps are |

## What each change gained

`BenchmarkWorkload` in `internal/storage/store`, 3.6M lines in the range, mean CPU-ms for the newest 500 and the histogram.
The machine's load average was 50 to 140 on 32 cores, which about doubles these times. Each figure is one run of 20 to 200 jobs.

| change | query | before | after |
| --- | --- | --- | --- |
| Intervals, sections and comparing four lanes at once. These three were made together, before 0ad3acd | plain, pasted | 12.2 | 6.9 |
| | plain, broad | 14.4 | 8.3 |
| Rows and streams sorted by service (57a21a3) | container, broad | 15.7 | 4.9 |
| | container, a service's errors | 11.3 | 7.7 |
| No search of only the range's rows, unless they are very few (26e72ab) | plain, all kinds | 18% of the profile | none |

These are for a whole page, with its field names and its counts by service and by host, and 8 to 170 lines.

| change | query | before | after |
| --- | --- | --- | --- |
| Each name's intervals are stored (a18b6fd) | plain, a rare ID | 6.3 | 1.7 |
| | container, a rare ID | 13.5 | 2.7 |
| | untidy, a rare ID | 70 | 18 |
| A set of codes is tested run by run only where that is less work (ff99e65) | container, a host | 19.9 | 10.6 |
| A broad count takes the other rows from stored totals (d5bd5d7) | plain, broad | 11.6 | 8.4 |

Unpacking lanes with AVX2 and counting a block at a time (79a801a) were not timed by themselves.

An *interval* is a half minute, stored as a few bits a row. The prototype stored running counts for each pattern instead. The first version here had
neither, and split rows by comparing their ranks with each step's edge. Most patterns have only a few hundred rows
in a segment, so nearly every lane spanned every step, and that took 200 ns a lane.

## `pread` against a mapping

The mapping is 85ad43c, and was taken out in 045dd39. The same reader copied pages from it, so both check every byte. Two alternating runs:

| CPU-ms | `pread` | mapping |
| --- | --- | --- |
| plain, pasted | 8.3, 8.8 | 7.9, 7.9 |
| plain, a host | 8.1, 8.5 | 6.7, 6.5 |
| container, pasted | 11.6, 13.7 | 12.5, 11.3 |
| container, a host | 19.9, 18.6 | 12.7, 13.8 |

I had guessed that a mapping would halve the time, since a job makes 1,000 to 4,000 reads. Most of a read's cost is
fetching the bytes from memory, which a mapping pays too. It saves 30% only where 500 scattered lines are spelled, and a shard of the
fleet spells about ten. Against that, a fault on a cold page blocks one of a node's two processors, a failed read is a signal, and mapped
pages count as resident. So `pread` stays. It now has [a cache in front of it](page-cache.md).

## A line's context got slower

The context of a line (20 on each side, 12 shards of 300,000 lines, 4 cores) is slower than with the old engine. `BenchmarkEndpoints` first
gave 39 ms against 4.3. Most of that was the sealing of the lines that it had just sent: the same cluster took 11 ms four seconds later.
The benchmark now waits 10 s, and then gave 10.6 ms against 3.5. The nodes' profile had two causes:

- **25% sorted a memory table's rows.** A scan that starts among overlapping batches takes all the lanes that straddle its start, and sorted
  all that it found there. `keepNearest` now cuts them to about a window first, at a time that a sample of 64 chooses.
- **26% found a segment's rows with a range of ranks.** One interval's rows are spread over every pattern, so the ranks of most blocks are compared. That is the
  layout's price, and stays.

Separate runs differ by more than the change gains: two with it gave 12.8 and 10.7 ms. So four clusters took the same lines, and were asked in turn
about the same lines, from a minute before the newest. These are the medians of two rounds of 200 requests, in ms:

| | context | field names |
| --- | --- | --- |
| b2e3646 | 5.3, 6.3 | 2.0, 2.6 |
| sorting every row found | 8.2, 8.8 | 2.2, 2.7 |
| **with `keepNearest`** | 6.8, 7.7 | 2.2, 2.8 |
| the same, and a first window of 64 rows in place of 256 (never committed) | 6.3, 6.9 | 2.2, 2.7 |

The first window stays at 256, because every search uses it, and the smaller one was not timed on the main job. Why the gap to b2e3646 is
wider in the benchmark than side by side is not known. The benchmark asks about lines that are about 10 s newer.

## Wrong guesses

- **That searching only a range's own rows saves work.** The rows of one time are spread over every pattern, so no lane was skipped, and
  finding them cost a millisecond.
- **That matching would be most of a page's cost.** Listing the field names was: 4 ms on plain lines, 10 on container lines and 60 on untidy ones,
  since each segment at the range's edge looked for a row with each name. A segment now stores the intervals in which each name occurs.
  The list may so include a name from up to half a minute outside the range.
