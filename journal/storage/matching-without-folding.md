# Match text as it is stored, and search an array before parsing it

**Decision.** ASCII text is sought in a value as it is stored, even if the value has accents or other scripts. Other text is folded from a table, and only around the characters beyond ASCII.
An array is parsed only when its text leaves the answer open. Nothing stored has changed.

## The problem

One accent took a value off the quick path. The whole value went through `norm.NFD`, which allocates, so two common words could take 150 ms on one shard.
An array of several KB was parsed twice for each test. On `mixed` lines the costliest job in 1,000 took over a second.

## What each change gains

`BenchmarkShard` on 3.6M lines in segments of version 3, on a Xeon at 2.8 GHz with AVX-512. Each row adds to the one above. Cells are CPU-ms for a job.

The machine's load was 35 to 55 on 32 cores, and runs in turn differed by 60%. So **all builds ran at once on one core,** and took turns with it. Equal code then agrees within 2%. The times are about a quarter above those of a build alone.

| | `mixed`: mean | p99.9 | garbage, KB | `container`: mean | p99.9 | held-out logs: mean |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 10.48 | 1,142 | 1,167 | 2.11 | 78 | 2.34 |
| no folding for ASCII text; the table | 8.61 | 640 | 297 | 1.94 | 31 | |
| `service` is matched before words | 8.24 | 684 | 289 | 1.93 | 35 | |
| an array's text is searched first | 6.83 | 273 | 291 | 1.91 | 32 | |
| a dictionary is built only once enough values were read | 6.75 | 293 | 290 | 1.94 | 30 | |
| only a run's part of the candidates is copied | 6.72 | 289 | 295 | 1.93 | 31 | 2.25 |

The last two are within the noise here, since the benchmark warms the cache first. An earlier prototype gained 16% of the first 1,000 jobs by the dictionary. That was not measured again.
The held-out logs have little beyond ASCII and few arrays, so they gain only 4%.

## Why ASCII text needs no folding

The prototype sought the text unfolded, and folded the value whenever it found none. So each miss still paid. But a miss can be proved too:

- Folding turns é into an `e` and a mark. A match never ends before a mark, so that `e` is part of no match of ASCII text.
- Folding leaves each character in its class, so the edges of words stay where they are.

Both hold for all code points but eight, the variation selectors, and terminal escapes. The eight are İ, ı, ſ, the Kelvin sign, U+0307, U+0345, U+037E and U+1FEF. `showsItsASCII` looks for those by their first bytes.
`TestOnlyTheListedCodePointsHideASCII` checks every code point, so a new version of Unicode cannot break this unseen. Wildcards and the literals of expressions use the same rule.

A match of any other text has a character beyond ASCII. So only the stretches around those are folded, with a margin as long as the text. The table has 16 bytes for each code point of the first two planes, and is filled as they are met.
It also has each one's class, which took a search of 22 scripts' tables for every CJK character. Marks that need sorting still go to package `norm`.

## Arrays

If the text matches, and the term has no field, the answer is yes whether or not the value is an array. If the text does not match, no element does, unless an escape hides it.

I first took any backslash for such an escape. But most large arrays hold JSON in strings, so they all had one. Now only `\u`, `\b`, `\f` and sometimes `\/` count, for text that has no escaped character itself.

That rule was wrong once, and 12 s of fuzzing did not show it. In `["\n◌́fox"]` a mark follows the `n` of the escape, which makes that a letter, and so `fox` starts no word in the text. Reading the rule again found it, before it was released. It is now a seed of `FuzzArraysMatchAsIfParsed`.

Fuzzing did show an older oddity: `[1e1000]` is JSON but no array, since numbers have exponents of at most three digits. The index depends on what is an array, so the manual now says so.
