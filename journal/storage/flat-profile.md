# Pass over groups, and count only what has changed

**Decisions.** A search passes over groups of slots by small summaries in the cache, and by the index of grams. A repeated histogram counts only the rows that have come or gone.
Diverted batches no longer take a count off its quick paths. A search that is sure to be costly gets its helper at once. No format changed.

**A job takes 4 to 18% less CPU, and its p99 up to 28% less. The goals of 0.7 ms on `container` lines and 1.0 on `mixed` are missed,** and so is 30 ms for the costliest job in 1,000 on `mixed`.
What is left is flat: no function has over 7% of a job, and most of the time seems to go to waiting for memory.

## Method

`BenchmarkShard` with `-shard-spread 30 -shard-receipts -shard-live`, after 2,000 jobs of warming. The shard has 3.6M lines in range, in 6 to 13 full segments, 7 to 13 small ones at the start, and a memory table.
The processor is a 2.8 GHz Xeon with AVX-512, in a virtual machine whose other cores were fully loaded. One build took from 1.0 to 2.0 ms in different minutes, so both builds shared one core at once, and **only figures in one pair can be compared.**
Two copies of one program then mostly differ by under 2%, but once did by 9%. So small steps were judged by their share of a profile, from `perf`.

## The result

Each pair is before, then after, in CPU-ms, for one of three fresh seeds of 6,000 jobs. "Before" is f56256d5, and "after" has only this entry's changes.
Both builds gave the same digest of all counts in every pair. The held-out logs were run only for this table.

| lines | mean | p99 | p99.9 |
| --- | --- | --- | --- |
| `container` | 2.08, 1.95; 2.01, 1.91; 1.23, 1.19 | 16.0, 14.4; 15.6, 14.6; 9.6, 9.0 | 36, 32; 41, 45; 25, 24 |
| `mixed` | 3.67, 3.26; 3.62, 3.02; 2.34, 2.03 | 32, 28; 34, 26; 22, 18 | 55, 58; 54, 49; 41, 37 |
| real, fitted | 2.30, 2.07; 1.98, 1.66; 1.31, 1.07 | 25, 22; 27, 20; 17, 13 | 47, 34; 50, 31; 25, 21 |
| real, held out | 1.70, 1.58; 1.59, 1.46; 1.07, 0.96 | 13.5, 11.9; 13.6, 11.3; 9.6, 8.0 | 31, 18; 27, 18; 21, 14 |
| `container`, with diverted batches (two seeds) | 2.44, 1.78; 2.28, 1.80 | 14.1, 11.4; 14.6, 11.1 | 30, 24; 31, 28 |

Expressions gained about a quarter, pieces of words 6 to 35%, and busy IDs on `mixed` 29%. **Pasted text, which is half of all the CPU, gained 9% at best and once lost 2%.**

## What each change gained

| change | gain | price |
| --- | --- | --- |
| A piece of a word enters only the groups whose slots or pattern can have it. Whole IDs use the index of grams. Small groups are compared without vectors, and follow IDs by pairs of digits. A memory table scans long values that it used to test | together, in one run: `mixed` 6%, real 4%, `container` nothing. Pieces of words 19 to 24% | 12 bytes a group, in the cache |
| A repeated histogram goes by the rows that came or went, and finding those takes one pass in place of ten | broad queries on `container` about a fifth, which is 1% of all | one more copy of a table's matches, within the plans' bounds |
| Diverted batches, [below](#diverted-batches) | 21 to 27%, with the other changes, which give 5% without such batches | the same, and 20 bytes a diverted batch in the cache |
| A walk is planned only over the slots that can matter, its forks allocate nothing, and a leaf makes fewer passes over sets | expressions 17 to 19% on `mixed` and real lines; all jobs 3 and 6%; `container` nothing | |
| A counter by hash spares the cache's map most misses. A word's chunk is found from the highest bits, and an entry's row from running counts | about 1.5% of a profile, and nothing that two runs could show | 0.4 MB for a cache of 256 MiB |
| The last four digits of IDs are compared before their groups are entered | on `mixed`, IDs 7 to 10% and their p99 16%; about 1% of all | 24 bytes for each slot of IDs, in the cache |
| A new search for a number, a piece or an expression offers its segments to a helper at once, in place of after a millisecond and the memory table | On two idle cores, the p99 of the wait over that of the CPU: `container` 0.68 and 0.70, then 0.61 and 0.63; `mixed` 0.60 and 0.61, then 0.60 and 0.56. The floor is 0.5 | |
| A memory table remembers a row that shows a name to be in the range | not measured. On a slow shard whose memory table reached past both ends of the range, finding names was 57% of a job | |

### Diverted batches

On 477 machines with a zone down, a repeated broad query cost a shard nearly three times as much after two minutes. Reading the code showed three costs, and `-shard-diverted 20 -shard-apart 40ms` reproduces them.

- One match in a batch that is counted apart made the values of the whole shard go by hashing, for each field. The tally now leaves those lines out, and a second count takes only them.
- Such a table's histogram was never remembered. Its own matches are now one copy that the plan keeps, as they are under a mask.
- Each new list from a gateway read every batch of every such segment again, and then every row. The cache now keeps the diverted batches, and the rows of each set of them.

**That these caused the fleet's growth is not proved.** The two nodes whose profiles I read had no diverted batch. Lines that are counted apart are still read one by one, for each of a job's three counts.

## The roofline

These are µs a job after the changes: shares of one profile, scaled to the third seed above. The floors are the earlier estimates from the bytes that must be touched, which [leave out the waits](node-roofline.md#the-roofline).

| part | `container` | `mixed` | real | floor | distance | what stands in the way |
| --- | --- | --- | --- | --- | --- | --- |
| patterns and slots | 146 | 457 | 278 | 12 to 22 | 7 to 38 | A segment has 700 to 1,100 groups. A short number fits most of their slots, and six digits of an ID leave an eighth of all IDs to read |
| the text's index | 129 | 453 | 127 | 4 to 15 | 8 to 32 | An array has a word twenty times. Each word is looked up in every segment |
| reading text | 16 | 127 | 10 | 14 to 77 | under 2 | A word of under 24 strings has no places |
| codes, sets and the range | 231 | 270 | 109 | 26 | 4 to 10 | About twenty passes over sets of 100 KB, none of which has 1% |
| the memory table | 125 | 125 | 130 | 15 | 8 | A piece of a word scans all its text, at the speed of memory |
| the histogram | 104 | 135 | 84 | 10 | 8 to 13 | 1 ns for each new match, and a cursor for each segment |
| values and names | 136 | 166 | 83 | 10 to 15 | 8 to 17 | A segment has 12,000 to 33,000 streams |
| lines | 83 | 78 | 38 | 18 | 2 to 5 | scattered reads |
| plans, the server and the collector | 175 | 178 | 182 | 40 | 4 | cold code and cold memory |
| the benchmark's own work | 38 | 39 | 33 | | | |
| **all** | **1,185** | **2,028** | **1,072** | **165 to 220** | **5 to 9** | |

A repeated query with nothing to match takes about a third of a mean job on `container` lines, spread over a hundred functions.

## What did not help

| idea | result |
| --- | --- |
| a cache of 1,024 MiB in place of 256 | `container` nothing, `mixed` 3%, and real lines lost 4%. So reading the files is not the limit |
| compiling for `GOAMD64=v3` | within 2% on all three. That is why I think that instructions are not the limit either |
| running sums of intervals, for stretches that nearly all match ([patch](../rivals/interval-sums.patch)) | 2.9% of the profile against 2.7. Probably the scattered rows that such stretches lack cost as much as the stretches saved |
| searching all slot words first, for a short piece of a number | 6% worse on such queries, since the text's own search then could not serve it. It was taken out |

**Wrong guesses.** I expected the grams to make busy customers' IDs cheap. They are in most zones, and two fifths of their slowest jobs go to reading the strings that have no places.
I also expected a few cliffs to hold most of the time, as they did before. But the slowest 3% of jobs are spread over nearly as many functions as the others.

## What is left

- **The slow forms are as they were:** signs alone (0.1 to 1.6 s), expressions with no literal (0.5 to 2 s), alternations of many short numbers (1 to 3.6 s), and `/^word/` on `mixed` (0.2 s). An OR of 50 IDs gained two fifths, in two queries.
  The first two cannot use the index, since rare words have no settings. An expression cannot be proved in a value beyond ASCII, whose settings are of folded text. That is probably why `/\bstart\b/` takes 0.7 s on real logs.
- **Fewer segments** would shrink the first two rows of the roofline, since each segment repeats the same patterns and words. I estimate 12% on `mixed` for segments of twice the size, which would take more memory to merge. It was not tried.
- The rest needs a format: slots that lie together across groups, and places that start anew in each element of an array.
