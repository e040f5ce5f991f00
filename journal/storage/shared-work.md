# Share work between different queries, and keep the format

**Decision.** What different queries have in common is worked out once for each table, and kept in [the cache](page-cache.md): a term's rows, the rows of each code,
and the rows around a range's ends. Columns and patterns that cannot hold a word are ruled out together. Nothing is stored in the file, so ingest pays nothing and old segments gain too.
A container job takes 0.6 of its former CPU. A node that has served only a few dozen searches gains little or nothing.

## The problem

After [values by number](value-numbers.md), a job cost a shard 1.3 to 2 ms, by how busy the machine was. No function had over 5% of that. Three things recurred:

- A new query is mostly made of old terms, such as a service or a common word. Only whole queries were remembered.
- A few rows cost a pass over all of them: for a trace's ID, for a host, and for the lines before a range's start.
- A bare word cost some work in each of 28 columns, and an ID in each of a real log's thousands of patterns.

## The result

`BenchmarkShard`, with 3,000 jobs after 3,000 others. Cells are CPU-ms a job, for three seeds that nothing was tuned to. The builds ran at once, and changed cores ten times a second.
One build then varies by about 3% against another, where runs in turn vary by 20%. "Real" is 42,000 lines of public samples, which flatters it.

| | before | with the first table's changes | with all, and format 3 |
| --- | --- | --- | --- |
| container | 1.73, 1.78, 1.30 | 0.99, 1.13, 0.88 | 0.97, 1.09, 0.83 |
| plain | 1.17, 1.20, 0.97 | 0.79, 0.88, 0.71 | 0.76, 0.86, 0.68 |
| untidy | 2.79, 2.47, 2.54 | 2.29, 1.96, 1.98 | 1.39, 1.22, 1.16 |
| real | 2.65, 2.07, 1.99 | 2.40, 1.88, 1.82 | 1.47, 1.09, 1.19 |

The last column also has other work of the same hours. Its gain on untidy lines is all from the text's index.
About 0.1 ms of each figure is the benchmark's own gateway and its wake-ups. The aim was 0.9 on container lines, and only the quietest run met it.

For 8,000 jobs of each shape, every histogram and first list of values equalled the old build's.
With lines arriving at 100 jobs a second (`-shard-live`), the profile was much the same, but for 44 µs a job to keep up the memory table's filters.

## What each change gained

Container lines. Each row is against the one above, in one or two runs, so under 3% means little.

| change | all jobs | where |
| --- | --- | --- |
| one search of all columns' patterns; sets narrowed in place; runs take no room in a frozen set | 4% | pasted, 6% |
| a term's rows, and the groups that have a pattern | 6% | pasted, 15%; the p99, 28% |
| inverted lists | 1 to 4% | host, 33%; trace, 27%. Pasted queries lost 6% in one run, probably to building them |
| the rows around a range's ends | 4% | broad, about a fifth |
| the memory table's filter of columns and its terms' rows; a window of 32 rows; chunks' addresses in the file's index | 10% | the memory table's match went from 194 µs to 76 |
| prefetching scattered rows | 0 to 5% | |
| stray rows trimmed in place, and few matches ordered at once | 0 to 4% | host, 11% |
| values remembered for few rows, and names until the next batch | 3% | untidy garbage fell from about 400 KB to 190 |

| later change | shape | gain |
| --- | --- | --- |
| groups ruled out by their slots' rows, filters of the patterns' words, and a quicker tally of sparse lanes | real | 16%; an ID, 45 to 60%. None on the others |
| the groups cached for each shape of word, and a slot word's number | real | 8% more |
| a phrase's rows are cached even if it comes beside other terms | container, real | 3%, 4% |

## What it costs

All of a segment's part lies within the cache's bound, where it displaces pages.

| item, for 800,000 rows | bytes | built after |
| --- | --- | --- |
| a term's rows | up to 100 KB | 3 misses; 6 to 13 if the search needs only some rows |
| an inverted list | 2.6 to 3.4 MB; twice that if every value differs | 24 to 55 |
| one end of a range, good for 8,192 lines | 32 to 232 KB | 24 to 55 |
| the filters of the patterns' words | 32 KB | 24 to 55 |

A memory table that is searched keeps 128 KB more of filters, and up to 4 MB of terms' rows.

**Two mistakes in admission.** Inverted lists were first built after 6 to 13 misses. A dozen searches for traces after a restart then took twice as long, for lists that they never used.
With a longer wait, a full cache built none at all. Other misses overwrote theirs, and among the 170 chunks that one displaces, some had always been used.
Such items now have their own part of the table of misses, and are judged by their first victim.

## The roofline

Container lines, in µs a job, from one profile of 1,170 on a busy machine. A load that misses the caches took about 150 ns. The floors are estimates.

| part | now | floor | basis |
| --- | --- | --- | --- |
| patterns and slots | 190 | 60 | the slots' bytes, read once |
| the text and its index | 95 | 30 | a look-up for each word and segment |
| codes to rows | 20; 75 until the lists are built | 10 | |
| cached terms, and passes over sets | 60 | 20 | one pass for each term |
| the memory table's match | 55 | 15 | its candidates' bytes |
| the range, and freezing the matches | 75 | 20 | one pass |
| the histogram | 125 | 30 | 3 bits a dense match, 10 ns a scattered one |
| values, and their replies | 150 | 70 | 1 ns a new dense match, 10 ns a scattered one |
| lines | 110 | 30 | a miss for each field |
| the plan and the jobs | 55 | 20 | |

So it is about three times its floor, evenly. Most of the distance is waiting for memory, in chains of two or three loads for each segment.

## A cold node

The first 150 jobs take 3.9 ms each, against 4.7. The first 60 pasted ones take what they did.
`tools/bench --targets costs` on container lines gives geometric means of 11.3 and 10.4 CPU-ms, against 10.3 and 12.0 at 76fe31c: no change.
There one shard returns all 500 lines. In a profile, finding and reading those was 38%, about half of it small reads of the file. Matching and the histogram were 20%, and 39% lay outside the shard's work.
To halve that figure, a line's fields would have to lie together, and the processes' wake-ups would have to cost less.

## Hours and a day

`BenchmarkHistory` on two cores, with the files in memory: 500 lines and a histogram, one job at a time, 30 of each kind. Cells are the median and the worst, in ms, of one run.
Each query's terms had been asked once before. These answers were not checked, and the old build was not compared.

| | pasted | expression | substring | the worst of any other kind | the p99 of 30-minute jobs beside one in five of these |
| --- | --- | --- | --- | --- | --- |
| container, 6 hours | 15, 59 | 18, 55 | 11, 29 | 31 | 46 |
| real, 6 hours | 14, 114 | 18, 144 | 9, **299** | 53 | 39 |
| untidy, 3 hours | 11, 45 | 9, 75 | 10, 130 | 47 | 44 |
| plain, a day | 26, 194 | 51, 191 | 16, 678 | 83 | 38 |

The goals are 250 ms for six hours, and 35 for the last column. More untidy lines, or a day of container lines, did not fit in the space at hand.

The first runs gave a day in 3 ms. The benchmark made a query new by adding spaces, which has changed nothing since nodes are sent plans. It now adds a term.

## Not kept

| idea | result |
| --- | --- |
| the whole heap in huge pages | 4%, the mean of three runs, of which one was slower |
| prefetching only a small group's own bytes | nothing, or up to 4% worse |
| extending the memory table's filters by 8 KB a search, not 64 | nothing, cold or at 50 jobs a second |
| running counts by interval, for histograms | not built. Dense matches' histograms are 20 µs of the mean job |
| counts made at sealing | not built. A broad job now costs less than the mean one |
| inverted lists in the file | not built: 4 bytes a line for each column, of 53 in all, and dearer merges |
