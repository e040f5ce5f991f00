# Make the costliest queries cheaper, and keep the format

**Decision.** Pieces of numbers and IDs, and expressions over IDs, are matched a run of blocks at a time in vector code. A long phrase is proved by a chain of
[contexts](contexts.md). An expression skips the text where no match can start. Only readers changed, so ingest and disk pay nothing, and stored segments gain too.
The costliest 0.1% of jobs now take a shard under 20 CPU-ms, and up to 34 on untidy lines. The mean gained only 3 to 14%.

## The problem

A job waits for the slowest shard, and a costly query is costly on all of them. We ranked 3,000 jobs of each shape, and kept the profile's samples of one class at a time.
The worst were digits inside IDs, and on real lines a browser's name. Then we wrote 90 queries of the kinds that people type. **Many cost ten times the mix's worst.**
The mix has no expression without a leading word, so `/773311/` had gone unseen at 400 ms, and `/(timeout|refused|reset)/` at 2 s.

## The result

`BenchmarkShard`, on 3.6M lines, with three seeds that nothing was tuned to. Cells are CPU-ms. 8ac5aa8f and the new build shared one core of a crowded AMD EPYC with AVX-512.
The new build also has other work of the same hour, which accounts for part of the mean. "Real" is 42,000 lines of public samples.

| | mean, before | after | p99, before | after | p99.9, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 0.86, 0.90, 0.84 | 0.81, 0.86, 0.82 | 5.4, 6.4, 5.8 | 5.1, 6.0, 5.7 | 13, 11, 10 | 10, 11, 12 |
| container | 1.18, 1.07, 1.18 | 1.07, 0.95, 1.10 | 8.2, 8.1, 7.9 | 7.5, 7.0, 7.7 | 30, 18, 22 | 19.4, 17.3, 19.9 |
| real | 1.47, 1.52, 1.24 | 1.26, 1.33, 1.12 | 20, 15, 14 | 10, 12, 9.5 | 24, 26, 23 | 18, 18, 15 |
| untidy | 1.54, 1.45, 1.48 | 1.44, 1.38, 1.39 | 13, 13, 14 | 13, 12, 13 | 34, 28, 22 | 34, 27, 19 |

Single queries, run the same way. Each cell is the worst of three runs, before and after.

| | container | untidy | real |
| --- | --- | --- | --- |
| `*196945*` | 47, 37 | 26, 24 | 22, 13 |
| `*4123*` | 119, 64 | 86, 65 | 34, 17 |
| `/773311/` | 406, 38 | 226, 32 | 219, 42 |
| `/(196946\|773312)/` | 505, 55 | 239, 41 | 471, 49 |
| `span_id:/a1b2.3/` | 185, 15 | 91, 10 | |
| `/(timeout\|refused\|reset)/` | 137, 10 | 2,380, 99 | 357, 17 |
| `/\d{12}/` | 474, 151 | 3,056, 1,617 | 554, 182 |
| `/5\d\d/` | 692, 317 | 1,313, 1,345 | 412, 312 |
| `host:*1*` | 5, 5 | 190, 6 | 8, 8 |
| a browser's name, of 59 bytes | | | 25, 10 |

The counts of all these equalled the old build's, as did those of 1,010 random phrases, pieces and expressions.

On three nodes of two cores, with live ingest and 1% of requests stalling, the p99 at 50 jobs a second was 13.8 ms on plain lines, 20.3 on container lines and 14.5 on real ones.
Those are single runs of `tools/load/pinned`, with two cores for the gateway and the load, after 3,000 other jobs. Untidy lines and the old build were not run so.

## What each change gained

These are single runs, in the order built. Runs in turn differ by 20%.

| change | where | before | after |
| --- | --- | --- | --- |
| Pieces a run of blocks at a time, with no copy. A reciprocal of 96 bits finds digits in a number of any size | six digits: real; container | 20; 39 | 10; 29 |
| A query's words are parsed once. An expression's first word must fit the very slot that it would end | real, summed over the slow jobs: short numbers; expressions | 297; 190 | 224; 123 |
| A scan touches the memory pages of the next cached chunk | µs for 16 KB, in a loop by itself | 1.9 to 2.1 | 1.2 to 1.6 |
| An idle core helps a count after 1 ms, not 5 | the p99 wait on two cores: container; real | 7.8, 6.6, 8.8; 9.7, 8.3, 7.1 | 6.8, 6.0, 6.5; 7.2, 4.9, 6.9 |
| Chains of contexts | real, p99.9 | 24 | 18 |
| Skipping by the classes of a match's first eight bytes | `/\d{12}/`, untidy | 2,860 | 1,320 |
| An automaton over 64 IDs at a time, and pieces sought before entries are followed | `/196945/`, container | 281 | 43 |
| A large dictionary's codes are first looked up by their lowest bits | share of `*4123*`, container | 37% | under 20% |
| Alternations are written out again, after the parser has made `re(?:fused\|set)` | that expression, untidy | 2,310 | 350 |
| and contexts prove them | the same | 310 | 150 |
| Lists of scattered numbers are given up sooner, and bounded by bytes | `/196945/` and the like, real | 184 | about 30 |
| Groups' descriptions are loaded as a scan, if most are entered | real, p99, on one core at once | 10.7 | 9.7 |
| A filter's estimate counts only the rare fields that it names | `host:*1*`, untidy | 204 | 5 |

**Why a chain is sound.** Every occurrence of a word is in one of its lists. Say that a string has the phrase's start, up to and past some word.
That occurrence is then in a list that agrees with the start. If each such list of the string also has the next stretch of the phrase, so does the string.

## The roofline

One core read scattered cached chunks at about 12 GB/s, and the file, with its checksums, at 5.

| class | must touch | floor, ms | now |
| --- | --- | --- | --- |
| six digits, container | 76 MB of IDs and numbers, 60 of them from the file | 13 | 25 to 37 |
| six digits, real | 29 MB of slots, and 6 of their descriptions | 3 | 9 to 13 |
| a short number, container | 20 MB | 1.7, and the counting | 5 to 12 |
| a long frequent phrase, real | about 400 blocks, for each word's first 1,000 occurrences in a segment | 3 | 8 to 10 |
| an expression with no word, untidy | all 240,000 blocks | 450 | 1,100 to 1,600 |

## Not kept

| idea | result |
| --- | --- |
| Decoding postings sixteen at a time | twice as quick by itself. Untidy jobs gained 1%, and their p99 7%. Real ones gained nothing. See the commit "Decode postings sixteen runs at a time" |
| Taking `[45]` in `/ [45]\d\d /` as two choices | untidy lines went from 1,200 ms to 670, which is still a scan |
| Always looking for an expression's pieces first | `/19[a-f]16$/` took 125 ms on real lines, against 74: twenty slots may hold a piece, and only the last matters |
| An index of pieces of IDs | not built. It would be several times larger than the IDs, and ingest is already too dear |

## What is left

- **A new query's CPU was 0.093 of ClickHouse's** on container lines, in one run of `tools/bench --targets costs` after the first four changes. The goal is 0.05.
  Matching was 19% of it, so free matching would give 0.075. Reading the 500 lines was 22%, and the runtime's monitor and its waking of threads 15%.
- **Free text is read** for an expression with no telling word, for `\b`, which an index cannot take for a word's edge, and for words of over 24 bytes, such as the names of exceptions.
  On untidy lines that takes 0.2 to 1.6 s.
- **Decimal numbers are followed one by one** if the wanted ones are scattered, as for `/5\d\d/`.
- [Later work](pieces-of-ids.md) gave these steps AVX2 forms, and found a smaller index of pieces.
