# Narrow the streams' codes, and keep costly leaves

**Decisions.** The cache keeps a column's code for each stream in one or two bytes, in place of four. A leaf that was costly to match in all of a segment's rows is cached at once. No format changed.

**With a node dead, a job on `mixed` lines takes 2 to 4% less CPU, and its p99 4 to 9% less. The goal of 1.0 ms is still missed threefold.** No function has over about 3% of a node. Of seven changes that were built, five gained nothing clear.

## A whole node

Three real nodes of 2bb9fd5c, with 3 shards of 3.6M `mixed` lines and 6,000 lines a second arriving, on an AMD EPYC. After 20 s at 50 jobs a second one node was killed. The others were asked 300 a second, and then 700, and were profiled for 10 s.
All the members and the load shared four cores, so only 281 a second were served. A job took **3.0 CPU-ms** a shard, as in [the pinned runs](../testing/costs-of-0.6.0.md). The floors are [the earlier estimates](flat-profile.md#the-roofline) from bytes, and leave out waits for memory.

| part | % | µs a job | floor |
| --- | --- | --- | --- |
| patterns and slots | 23.8 | 714 | 12 to 22 |
| the text's index | 14.4 | 432 | 4 to 15 |
| codes, sets and the range | 11.2 | 336 | 26 |
| the histogram, with planning | 7.9 | 237 | 10 |
| lines | 7.0 | 210 | 18 |
| matching in the memory table | 6.0 | 180 | 15 |
| the server, messages and the scheduler | 6.5 | 195 | 40 |
| values, and the fields' names | 7.0 | 210 | 10 to 15 |
| the collector | 4.6 | 138 | |
| reading and testing text | 4.4 | 132 | 14 to 77 |
| appends and the barrier | 3.6 | 108 | |
| seals and merges | 3.5 | 105 | |

**The benchmark had hidden something.** It gives one shard the whole cache, but a survivor searches two shards of 800 MB with 270 to 290 MB. A job then reads the file 168 times, for 1.1 MB, where the benchmark's job read it 20 times, for 0.1 MB.
Finding and reading pages is 18% of such a node, and 10% of the benchmark. These flags give the same reads as the real nodes, within 5%, and 2.6 to 2.8 ms where one shard takes 1.5 to 2.0:

```sh
-shard-spread 30 -shard-receipts -shard-live 4000 -shard-beside 1 -shard-cache 280 -shard-warm 500 -shard-fleet 100
```

The heap's profile then showed that **a quarter of the cache, 73 MB, was the streams' codes.** A `mixed` segment has 32,000 streams, and putting its lines together needs the codes of many columns. They now take 23 MB.

## Which jobs cost most

These are 8,000 jobs on one shard, divided by their text. `-shard-only` asks one such form alone.

| form | % of jobs | % of CPU | the costliest, and its ms |
| --- | --- | --- | --- |
| a phrase with digits, or an ID with a dash | 43 | 31 | JSON from an array, 50; a busy customer's UUID, 36 |
| several terms | 7 | 17 | `"12," customer_id "31fcc8c1-b537"`, 53 |
| an expression | 4 | 12 | `/daa-3\D/`, 72 |
| a piece of a word | 6 | 11 | six digits of a busy UUID, 27 |
| a number, or a short ID | 4 | 8 | `252`, 30 |
| a phrase of words | 11 | 8 | 18 |
| a word, or words joined by signs | 3 | 5 | `request_id`, 42 |
| a host | 5 | 4 | 11 |
| the rest | 17 | 4 | |

**Four fifths of the matching in segments is of leaves that the segment has never met,** so no cache of answers can give much. A leaf takes 128 µs in a segment of 314,000 lines, and 38 in one of 23,000.

## The result

`BenchmarkShard`, with both builds on one core at once, on a crowded machine. Only the figures of one pair can be compared, and noise moves a pair by about 2%, and at worst 6. Each pair is before, then after, in CPU-ms, with a fresh seed. Both builds gave the same digest of all counts every time.

| | mean | p99 | p99.9 |
| --- | --- | --- | --- |
| `mixed`, two shards | 2.70, 2.65; 2.77, 2.65; 2.66, 2.60 | 24.4, 23.6; 26.1, 23.8; 25.7, 24.2 | 45, 49; 56, 48; 51, 52 |
| `mixed`, one shard | 1.91, 1.88; 1.56, 1.55; 1.97, 1.89 | 17.3, 16.0; 14.7, 13.2; 19.0, 17.8 | 37, 35; 25, 23; 35, 36 |
| `container`, two shards | 1.30, 1.30 | 8.8, 8.7 | 18, 15 |
| `container`, one shard | 0.83, 0.81; 1.02, 1.00 | 6.0, 5.8; 7.4, 7.1 | 15, 15; 19, 19 |

Whole nodes were not compared, since their runs differ by far more than this.

| change, by itself | gain | price |
| --- | --- | --- |
| narrow codes | two shards: 8.1, 1.0, 7.7 and 1.1% | none |
| costly leaves at once | one shard: the p99 by 1 to 7%, in eight pairs of eight. The mean by 1.5% on average, from 2% worse to 6% better | their rows take room from chunks, within the cache's size |

The second [gained nothing](../searching/cold-replicas.md#not-kept) when it was tried on other lines. Here arrays repeat a few names, which are costly and are pasted often.

## What did not help

| idea | result |
| --- | --- |
| a profile-guided build, from the profile of `mixed` | 2% on both shapes, in one pair each. With nothing cached, the benchmark took 260 CPU-s to build, since every package and the runtime are compiled again. Tests that build the program would pay that after each new profile |
| ordering an AND's leaves by what they kept in earlier tables ([patch](../rivals/order-by-yield.patch)) | within 1.5% in five pairs of six, and 1% worse on queries of several terms. The common word is probably cached, so it is rightly first |
| reading only the live rows' part of the rare fields' postings ([patch](../rivals/live-rare-fields.patch)) | 2 and 4% of pastes that name a service, and nothing of all jobs |
| seeking a piece only in slots that have the right sign beside them, and only in the digits where it can stand ([patch](../rivals/pieces-by-neighbours.patch)) | 1% of expressions. Four of a UUID's five parts have a dash after them, and the time seems to go to waiting for each lane |
| parsing an array only if its text has the phrase as JSON spells it ([patch](../rivals/escaped-stretch.patch)) | nothing, even on pastes with a quote |

These variants of the cache ran with two `mixed` shards, for four seeds. None was kept.

| variant | reads a job, from 167 | CPU |
| --- | --- | --- |
| chunks of 8 pages | 185 | 1 to 12% more |
| all large items admitted late | 183 | no change |
| scattered chunks admitted three times as late | 172 | no change |
| derived items ageing four times as fast | 157 | no change |
| no unpacked intervals and streams | 147 | no change |
| no inverted lists | 137 | 0 to 9% less, but nothing in a run twice as long. `container` lines took 2 to 7% more |

## Wrong guesses, and what is left

- I took the spikes of queries such as `"12.66951," request_id` for a bad order of their leaves. Ordering them changed no mean. They may have been the making of cached items, which I did not trace.
- I spent the first half on one shard with a whole cache. The only clear gain came from the heap of a real node with a peer dead.
- **A larger cache** is the largest step left that needs no format: about a tenth, by the share of reads. It would take a node past the GiB that it aims at.
- The rest is [as before](flat-profile.md#what-is-left): slots that lie together across groups, and places that start anew in each element of an array.
