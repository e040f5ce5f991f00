# Rank forms of query by cost, and fix the worst

**Decision.** `BenchmarkCliffs` makes 75 forms of query from random lines, and ranks them. The worst that needed no new format are fixed. What remains is mostly at the cost of reading all the text, or of entering small groups.

## The problem

The workload has ten kinds of query, and the engine had been tuned on those. People also write `a.*b`, networks, members of arrays, emoji and long alternations. The first run, just after [folding was fixed](matching-without-folding.md), found that 24 forms took over 100 ms on one shard of `mixed` lines.

All figures are CPU-ms on one shard of 3.6M lines, on a busy Xeon at 2.8 GHz. Old and new ran at once on one core. A form's figure is the mean of only two to eight queries, so differences under 20% mean little.
Both builds matched the same numbers of lines in every comparison.

## Cliffs that are gone

| form | lines | before | after | what changed |
| --- | --- | --- | --- | --- |
| an alternation of 24 IDs | `mixed`; `container`; real | 2,649; 1,347; 3,063 | 163; 84; 119 | The index serves up to 64 branches, in place of 16 |
| an alternation of 24 phrases | the same | 1,441; 286; 622 | 536; 56; 85 | the same |
| `/Service.*INFO/` | real | about 2,500 | about 230 | Text with gaps needs no automaton. These two ran apart, and the second on segments of version 4 |
| `ticket*of` | real | 208 | 75 | The value is not copied in lower case, and a probe finds each piece |
| `ip:10.1.2.0/24` | `mixed`; `container` | 45; 24 | 4; 5 | Four slots are compared with ranges, where each address was spelled and parsed |
| `items.count:>5` | `mixed` | 206 | 129, and then a third less | A value without the member's name is not parsed. The reader goes by an offset, and by vectors inside strings |

The index of places, in segments of version 4, took care of symbols, CJK phrases, `/(?i)word/` and pieces of words in other scripts.

## The main job

Each row is one step, in the mean of `BenchmarkShard`.

| change | `mixed` | `container` | real | held out |
| --- | --- | --- | --- | --- |
| A block of text is decoded only as far as it is read, by a decoder of our own (version 3) | 9%, on two cores | not measured | not measured | 3%, with the next row and the cliffs above |
| A scan of slots loads only the lanes that it compares, and only the digits of an ID that decide (version 3) | not measured | 4% of pastes | 4% of pastes, 9% of expressions | |
| The lanes of eight groups are loaded at once | 1% | 4% | none | 3%, with the next row |
| `find.Index` is one loop of AVX-512; a small group is filtered before a walk is planned; the matcher keeps its lists | 3%, and 16% of expressions | none | 3% | |
| All fields are passed over at once; the rows with rare fields are cached | 3% | none | 1% | 1% |
| An AND no longer gains the longest word of each phrase | 6% of pastes; none on version 3 | none | 2% of pastes | not measured |

The cache of rows costs one bit a line. The rest costs no memory or disk.

### The decoder

Decoding was a quarter of a job on `mixed`. MinLZ's decoder branches on each token's kind, and took 9 to 13 ns a token. `unlz` reads every common token by one table, with no such branch.

| on the blocks that jobs read, GB/s | MinLZ | `unlz` | with copies of 32 bytes | with one vector of 64 | with masked vectors |
| --- | --- | --- | --- | --- | --- |
| `mixed` | 1.6 to 2.0 | 2.6 | 2.6 | 2.8 | 2.5 |
| `container` | 1.5 to 1.9 | 2.1 | 2.2 | 2.0 | 1.9 |
| real | 4.2 to 5.6 | 5.0 | 5.8 | 5.7 | 5.1 |

I had expected three times. It gains 1.2 to 1.6 times against the library in the same run. A token takes about 35 instructions, and these cores probably share their units with other threads, which would make that the limit. The variants were within the noise, so the AVX2 one stayed.

## What did not help

| idea | result |
| --- | --- |
| Search a whole decoded block at once, in place of each value | `"://"` and its like gained 10% on `mixed` and 19% on `container`, and lost 10% on real logs. Reading and decoding are half of the time, and an accent or an escape stops the search. It is [kept as a patch](../rivals/search-whole-blocks.patch) |
| Test the rows themselves once an AND has left few | not built. Leaves that see up to 64 rows are about 1% of matching |
| Match IDs first, or phrases with words, or by length alone | within 5%. Even the best of six orders for each query would gain at most about 10 points more than picking the best of equal runs does |
| Compare the first digits of numbers as ranges, in place of fractions | nothing that could be measured, since `908*` waits for reads. It stays, as it needs no second look at each number |

## What stands in the way

| form | CPU-ms on `mixed` | why |
| --- | --- | --- |
| signs alone, as in `"://"`; `/\b\d{16}\b/` | 1,000 to 1,600 | No word narrows them, so about 1 GB of text is read. Reading and decoding take 550 to 650 |
| an alternation of many short numbers | 1,400 | Each branch is a piece of thousands of words, and the automaton has too many states to take 64 IDs at a time |
| `/^2027-0/`, `/gets?\s+order/` | 100 to 780 | The index finds the candidates but proves none, so they are all read |
| a member that most arrays have | 100 to 400 | The arrays must be parsed. Elements are not indexed apart from names |
| an OR of 20 numbers or 50 IDs | 160 | Each term makes its own pass. One pass over each group for all of them was not built |

Patterns are about a quarter of a job on `mixed`. A segment there has 600 groups of about 170 entries. A number or a piece enters 240 to 320 of them, at about 1 µs each, and scans half of those for as long again.
No line has over 5% of that time. The floor is a pass over the table of slots and the lanes that fit, which I estimate at a tenth. Reaching it needs slots that are laid out by kind across groups, which is a new format.
