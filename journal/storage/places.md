# The index has each word's place, in runs of strings

**Decision.** Version 4 of the segment lists every word that is not rare with its *place* in its string, and with the gaps on both its sides.
A phrase in any script is then proved and counted with no text read. Places replace version 3's [contexts](contexts.md), whose writer is gone.
By themselves they halve a job's CPU on `mixed` lines and cut its p99 to a third. They cost 0 to 16% more disk, and builds cost about the same, but for seals of free text.

## The problem

On [`mixed` lines](../testing/honest-generator.md), 60% of a shard's CPU went to testing strings, and nearly all of those matched. No filter can help with true matches.
The costliest pastes were parts of dates, `customer_id`, a busy customer's UUID, two Japanese characters, and `"start to"`.
A context proved at most 30 bytes, and only in a value that was all ASCII. Half of the text is arrays of several KB, most of which have an accent.

## The design

Plain positions cost a posting for each word, which is why they were [twice](joints.md) [put aside](contexts.md). But strings are sorted by pattern, so a string mostly has the words
of the one before, at the same places. The unit is therefore a *run*: one word, in one setting, at one place, in consecutive strings. A merged `mixed` segment has 26 runs a line, a real one 3, and an untidy one 16.

- **The writer** compares each word with the one that the string before has at that place. Only a word that differs is hashed. Each list is packed 64 runs at a time as it grows.
- **The gaps** divide a word's postings, so punctuation is matched exactly and needs no lists of its own. The case of the letters, and the shape of a following number, are there too, for expressions.
- **The reader** starts from the shortest list. For each 64 strings it keeps the places at which the phrase may start, with a bit for each string. A later word's run is one look-up and one OR. It passes over blocks that have no candidate.
- **An expression** takes its automaton through the settings of its longest phrase, and follows those that lead to a match.
- **Rare words** have no places, since their strings are few. Nor do the first three sightings of what may be an ID. Those strings are left in doubt, and are tested.

## The result

`BenchmarkShard`, 3.6M lines, 3,000 jobs for each seed, on a crowded Xeon at 2.8 GHz. The four programs of a seed ran at once, on a core each. Runs of one program differ by up to a quarter.
"Before" is the code of 0.4.0. The other rows are one later program, which also has quicker folding, decoding and testing. So the last row against the second is what places gain alone. Figures are CPU-ms.

| | | mean | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| `mixed` | before | 12.8, 11.2, 14.1 | 242, 204, 285 | 1,097, 914, 1,282 |
| | version 3, with quicker tests | 6.7, 6.6, 6.3 | 80, 92, 91 | 329, 316, 300 |
| | and folded contexts | 5.6, 6.5, 5.2 | 61, 68, 61 | 292, 279, 241 |
| | **places** | **3.7, 3.0, 3.1** | **34, 27, 26** | **53, 54, 63** |
| `container` | before | 2.3, 2.6 | 22, 29 | 99, 103 |
| | version 3 | 1.9, 2.1 | 15, 21 | 31, 43 |
| | and folded contexts | 2.2, 2.0 | 17, 18 | 38, 42 |
| | **places** | **1.7, 2.2** | **13, 17** | **28, 38** |
| `untidy` | before | 2.6, 2.8 | 25, 29 | 145, 67 |
| | version 3 | 2.5, 2.5 | 25, 30 | 155, 63 |
| | and folded contexts | 2.5, 2.4 | 21, 25 | 103, 65 |
| | **places** | **1.7, 2.2** | **14, 18** | **26, 50** |
| real, fitted | before | 2.3, 2.3 | 37, 37 | 81, 65 |
| | version 3 | 1.9, 1.8 | 26, 26 | 64, 52 |
| | and folded contexts | 2.2, 1.9 | 30, 24 | 53, 47 |
| | **places** | **1.4, 1.3** | **18, 16** | **38, 28** |
| real, held out | before | 2.1, 2.0 | 20, 19 | 50, 44 |
| | version 3, one seed | 1.8 | 17 | 42 |
| | **places** | **1.5, 1.7** | **13, 14** | **29, 53** |

`mixed` is at a quarter of its former cost. The goals of 1.0 ms, of 0.7 ms on `container`, and of 30 ms for the costliest job in 1,000 are missed. On `container` the gain from places is within the noise.

`BenchmarkWrite` gave the costs, in two runs with both programs side by side. Times are CPU-µs a line, and each cell is before, then after.

| | seal | merge | sealed, B a line | merged | dense | a merge's heap, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 11.5, 8.0; 10.8, 9.0 | 13.7, 9.3; 8.0, 7.3 | 194; 245 | 186; 215 | 88; 118 | 89 to 167; 123 to 183 |
| real | 3.1, 3.3; 4.1, 2.9 | 2.9, 2.9; 2.8, 2.1 | 89; 98 | 68; 71 | 42; 46 | 68; 45 |
| `untidy` | 10.3, 10.8; **13.1, 14.8** | 8.1, 7.6; 7.9, 8.7 | 233; 261 | 178; 193 | 120; 135 | 141; 193 to 209 |
| `container` | 2.4, 2.5; 3.2, 2.3 | 2.0, 2.3; 2.6, 1.7 | 62; 64 | 55; 55 | 47; 47 | 66; 68 |

That is too noisy to show much. A steadier measure is a build's whole time over its time outside the index, from one profile. By that, seals cost 0 to 14% more on `mixed`, 15% less on real lines, 20% more on `untidy` and 10% less on `container`.
Merges cost 10% less, 25% less, the same and 15% less. **So free text is dearer to write than before, by about an eighth in all, which misses the goal.** It has few runs and ten settings for each word, and those miss the cache.
The held-out store grew by 12%.

All of that was measured with places kept for words of 12 strings. They are now kept from 24 on. That changed no search of `mixed` lines beyond the noise, and took its dense files to 117 B a line, which is 33.4% more than before and so just past the third that was allowed. From [32 on](../ingest/a-lines-path.md#what-was-changed), it is 32.9%.

## The rivals

| | how it was tried | result |
| --- | --- | --- |
| quicker tests of candidates | landed, since it serves old segments and rare words too | half of the gain on `mixed`. It cannot go further: `"2027-01"` has 2.4M true matches |
| contexts that prove a phrase in folded text | [a patch](../rivals/folded-contexts.patch), in the table above | 12% on `mixed`, with no new format. It cannot prove a phrase that an array has many times, or one beyond ASCII |
| a suffix array of the folded text | [a benchmark](../rivals/suffix-array.patch), on one merged `mixed` segment | 1,105 B a line, against 218 for the whole file, and 78 µs a line to sort |
| keys for pairs of words | not built | they prove only two words, and a longer phrase still needs places |
| places only in merges | not built | a seal without places hashes every word, and the newest minutes are searched most |

The suffix array lay in memory, and the places were read through checked pages. It still lost on common phrases, since it visits each occurrence, in no order. An FM-index would be smaller, and slower for each occurrence.

| phrase | strings | suffix array, µs | places |
| --- | --- | --- | --- |
| `2027-01` | 99,000 | 18,500 | 1,030 |
| `start to` | 10,400 | 222 | 30 |
| a busy UUID | 4,100 | 960 | 330 |
| `the order of the` | 1,400 | 64 | 170 |
| a browser's name, of 12 words | 2,300 | 62 | 580 |

## What each step gained

These are single runs, in the order built. A figure with no unit is the CPU-ms of one query on a shard.

| step | measure | before | after |
| --- | --- | --- | --- |
| Starts in a hash table, and scalar decoding (to 32962f70), then a table of cells and AVX-512 (5fe0d427) | p99.9 on `mixed`; on `untidy` | 201; 264 | 94; 96 |
| Weighing the size of the strings to test, and skipping a digit that a label covers | `/bef-7\d\d\d\D/` | 254 | 88 |
| Reading a small word's postings at once | reads for `"the order of the"`, with no cache | 825 | 550 |
| Repeated lines again | a common frame, on `untidy` | 76 | 12 |
| Trying two places of each string first | `"customer_id"`; `"false},{\"key"` | 102; 146 | 58; 61 |
| Runs sorted as varints and then packed (to 5c23b19b), then packed as they come (b003a4ff) | an `untidy` seal against version 3's | +42% | +13 to 25% |
| Settings found sixteen at a time | a real seal against version 3's | +1% | -13% |

## Wrong guesses

- **That places make repeated lines needless.** A trace has `com` and `java` in every frame, each time at a new place, so a frame went from 7 ms to 76. They are back.
- **That arrays would line up.** Their records agree, but lie at different places, so half of `mixed`'s words start a run.
- **That trying two places first always pays.** A phrase of four words that mostly fails those tries took twice as long. It is now only for two or three words.
- **That a hash table would do for the starts.** A run took about 25 ns there, and takes 3.4 now.
- Fetching each list's buffer ahead gained nothing that the noise let us see.

## The floor, and what stands in the way

A perfect index would read a bit for each line, or about two bytes for each match if that is less: at most 0.5 MB a shard, or 0.06 ms. With no cache, `"start to"` reads 2.6 MB in all and `"customer_id"` 19 MB, since an array has it twenty times.

On `mixed`, the index is now 19% of the CPU and reading text 5%. Patterns and slots are 22%, and the median job, which reads next to no text, takes 1.3 ms. So a free index would leave about 2.4 ms here.

- **Words that each array has many times** take 35 to 90 ms. Places that start anew at each record would line the records up, and shrink both the lists and the writing. A phrase across two records would then need a list of the jumps.
- **Pieces of hexadecimal IDs, and bare numbers,** take 30 to 65 ms, mostly among the slots of groups.
- **A piece of a word** still scans the vocabulary: up to 80 ms on `untidy`.
- **An anchored expression** such as `/^2027-0/` tests every string that has its words elsewhere: 370 ms.
