# Pieces of IDs, and processors without AVX-512

**Decisions.** Merges [index every four digits](../../docs/formats/segment.md#the-index-of-grams) of hexadecimal IDs. The kernels that searches run over lanes have AVX2 forms.
A field's random tokens are searched only if a piece can be there. Six hexadecimal digits now cost a fleet's container shard 14 to 20 CPU-ms, in place of 40 to 55.
The index adds 8% to those segments in their first day, and 1.3% to a replica's CPU for storing lines. **With AVX-512 the mean job hardly changed.**

## The problem

On 30 machines, two searches for six digits [caused the misses](../searching/cold-replicas.md) through a zone cut, since each was costly on every shard at once. A fleet's IDs do not repeat within a shard, and a piece read them all.
IDs were already packed at four bits a digit, and copying them from the file took 25 ms by itself. So no kernel could reach the goal of 20.

Some machines also lacked AVX-512, and ran every kernel in plain Go. That had never been timed. `/773311/` took them 470 ms.
The kernels need VBMI and GFNI, so the first generations with AVX-512 count as lacking it too.

## The result

`BenchmarkShard` with `-shard-fleet 30 -shard-spread 30`, on 3.6M lines and one core of a crowded AMD EPYC. "Before" is 77f15f12, and "after" has some unrelated work too.
Cells are CPU-ms, for three seeds that nothing was tuned to. "AVX2" is the same processor with
`GODEBUG=cpu.avx512f=off,cpu.avx512bw=off,cpu.avx512vl=off,cpu.avx512vpopcntdq=off`. No older processor was timed.

Each figure here is the mean of 20 new pieces among other jobs. The runs took turns, and the machine's speed drifted by up to 40%.

| | | before | after, on old segments | with the index |
| --- | --- | --- | --- | --- |
| container, `*3fa9c2*` | AVX-512 | 43, 40, 41 | 36, 38, 34 | 17, 14, 20 |
| | AVX2 | 51, 51, 55 | 31, 35, 32 | 15, 14, 14 |
| `*773311*` | AVX-512 | 46, 48, 42 | 40, 44, 36 | 25, 23, 19 |
| | AVX2 | 85, 85, 79 | 39, 39, 38 | 22, 23, 20 |
| `/773311/` | AVX-512 | 70, 73, 59 | 63, 73, 71 | 25, 32, 29 |
| | AVX2 | 464, 476, 473 | 93, 101, 98 | 26, 27, 30 |
| untidy, `*3fa9c2*` | AVX-512 | 15, 16, 15 | 14, 14, 14 | 11, 9, 10 |
| | AVX2 | 20, 21, 22 | 16, 14, 13 | 10, 8, 11 |
| `/773311/` | AVX-512 | 27, 24, 25 | 22, 24, 22 | 16, 14, 16 |
| | AVX2 | 180, 187, 181 | 39, 38, 42 | 19, 16, 15 |

For the mix of 3,000 jobs, both builds shared one core at the same time. A job of each kind was checked against a plain count.

| lines, and jobs beforehand | | mean, before | after | p99, before | after | p99.9, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| container, 8,000 | AVX-512 | 1.08, 0.98, 1.06 | 0.99, 0.88, 1.08 | 8.1, 7.0, 7.7 | 6.7, 5.6, 7.3 | 28, 16, 35 | 17, 10, 19 |
| | AVX2 | 1.09, 0.94, 1.05 | 0.81, 0.75, 0.88 | 8.5, 7.7, 7.1 | 6.0, 5.6, 6.1 | 31, 18, 55 | 15, 12, 16 |
| container, 600 | AVX-512 | 0.98, 1.08, 1.11 | 0.99, 1.03, 1.05 | 7.4, 8.4, 8.2 | 9.5, 9.9, 9.3 | 22, 17, 35 | 24, 20, 22 |
| | AVX2 | 1.36, 1.38, 1.34 | 1.08, 1.08, 1.09 | 12, 11, 10 | 9.0, 9.3, 9.2 | 37, 36, 57 | 22, 15, 17 |
| untidy, 600 | AVX-512 | 1.44, 1.47, 1.49 | 1.35, 1.39, 1.41 | 12, 11, 13 | 11, 11, 12 | 22, 22, 24 | 17, 20, 24 |
| | AVX2 | 1.56, 1.57, 1.46 | 1.45, 1.38, 1.29 | 13, 13, 12 | 13, 11, 11 | 35, 30, 35 | 24, 19, 20 |

**The third row's p99 got worse.** After only 600 jobs the heap is still growing, and over a third of the slowest jobs' time is the first touch of memory.
The cause was [huge pages](../searching/first-touch.md), which only the later build had. They are now touched ahead.

## The index

A zone takes blocks until it has half of the 65,536 possible grams. That is 1.44 bits for each gram of random IDs, or about a quarter of their size, and less where IDs repeat.
These options were calculated, and only the first was built.

| | bits a gram | IDs read for six digits | |
| --- | --- | --- | --- |
| four digits, half full | 1.44 | 12.5%, in stretches of about 30 KB | |
| four digits, 39% full | 2 | 6% | would save about 3 ms, for 40% more index |
| three digits, a zone for each lane | 2.1 | 2%, a kilobyte at a time | thousands of reads cost more than the bytes that they save |
| building it in the cache | 1.44 | 12.5% | takes 50 ms a segment and an eighth of the cache, for one job in a thousand, and a replica that takes over has none |

| the price | |
| --- | --- |
| a fleet's full segment | container 72.2 to 77.8 MB, untidy 116.9 to 119.3 |
| a line, where a shard has whole traces | plain 2.2 B, container 2.9, untidy 1.8. Real lines were not measured |
| a merge of a fleet's container lines | 80 ns a line, by profile, and typically under 1 MB. Writing and checking the further bytes comes on top |
| sealed, day-old and archived segments | nothing. They have no index, and gain nothing |

Earlier programs skip the new field: the reader of 77f15f12 gave right answers from such segments. Merges still wait for cluster version 3.

## The other changes

These are single runs or profiles.

| change | before | after |
| --- | --- | --- |
| AVX2, in ns a lane of 12 bits: a range; a set; a tally | 49; 111; 77 | 16; 51; 36. AVX-512 takes 4; 10; 30 |
| Four digits at four places, and then one branch: ns for 64 IDs of 32 digits | 211, or 52 with AVX-512 | 35, so the AVX-512 form is gone |
| Pieces of numbers with AVX2, in ns a lane | 452 | 131, and 57 once 16 bits of each fraction come first. AVX-512 takes 32 to 38 |
| Four pages' checksums side by side, without AVX-512 | 11.5 GB/s | 17 |
| The first 16,384 of very many slot words are searched by themselves, and a pattern is tried before the rest are | 5 to 10 ms of a slow `/iOS 1\d\D/` | 0.13 of the mean expression |
| Only those are listed for spelling lines | a list took about 15 ms of one job, and several MB | a fifteenth of the words |
| A costly piece may cache more than 1,024 words | `*ustome*` went through the vocabulary two or three times | once. It was not timed by itself |

## Not kept

| idea | result |
| --- | --- |
| Reading zones and vocabulary without offering them to the cache | nothing for IDs, and untidy substrings took 9% longer. See the commit "Read what a filter leaves without offering it to the cache" |
| Making a run's masks in one shifting pass | nothing, though the profile gave that loop 4% of a short number |

## A check on real processes

A cluster was rolled from 29e918e1 while it took 990,000 new lines with many kinds of ID. About 1,500 queries for pieces of 1 to 64 characters then agreed with a separate plain filter:
with AVX-512, with AVX2, and with neither. So did some hundreds after a delete, in a day-old segment and in the archive. The index added about a tenth to those segments.

## What is left

- **A rewrite drops the index,** as for a delete or a dataset's retention. So a deleted ID leaves no grams, but pieces cost that segment as much as before.
- **Six hexadecimal digits** must still read about 35 MB, which would take 7 ms at 5 GB/s. IDs are two fifths of the job, the vocabulary a fifth, and turning entries into rows a tenth.
- **Six decimal digits** also pass over every wide number, and take 19 to 25 ms. A piece of under five digits gains nothing from the index.
- **A short number,** such as `"15"`, takes 10 to 14 ms. It may be in most slots and columns, and no kernel is a tenth of it with AVX-512.
- **A new query's CPU is 0.109 of ClickHouse's** on container lines, in one run of `tools/bench --targets costs` on three crowded cores. The goal is 0.05, and these changes do not touch it.
  Matching was 17% of a second run, reading the page's 500 lines 26%, the runtime's monitor and scheduler 15%, and the gateway's process 21%. So even free matching would give 0.09.
