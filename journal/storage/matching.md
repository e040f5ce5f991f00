# Pieces of words are found in the vocabulary, and expressions by an automaton over patterns

**Decision.** A substring or a suffix is looked for among the index's words, behind a filter of grams, and not in the text. An expression
goes over each pattern once with a lazy automaton, and then only over the slots that can sway it. A phrase is still checked
in the text, and that is now the slowest thing that a usual query does.

## The problem

The first matcher of the hybrid engine (136c65a) read every string of the text for `*mailbox*`: 385 MB a job on untidy lines.
For an expression it spelled every value of a pattern that had the literals, and gave it to package regexp. On real lines
`/task 2\d\d\d\D/` took 3.5 s, since spelling read slot words at random through a cache of four blocks.

## The result

`BenchmarkWorkload` in `internal/storage/store`, with `-workload-lines 8`: 3.6M lines, 2 threads of a crowded 32-core AMD EPYC
that is about twice as slow as when idle. Mean CPU-ms a job in two alternating runs, with the worst job in brackets.
The seed is 21, which nothing was tuned to. There were 500 pasted queries, and 25 of each other kind.

| | | Plain | Container | Untidy | Real |
| --- | --- | --- | --- | --- | --- |
| substring | before | 27, 30 (42) | 93, 100 (125) | 1,178, 1,180 (1,456) | 562, 533 (745) |
| | after | 3.4, 2.7 (5) | 4.0, 4.2 (14) | 13, 12 (41) | 14, 12 (53) |
| expression | before | 114, 127 (494) | 149, 147 (627) | 436, 449 (1,263) | 1,153, 1,203 (3,385) |
| | after | 11, 11 (33) | 15, 13 (43) | 64, 69 (405) | 71, 71 (205) |
| pasted | before | 4.3, 5.7 (44) | 7.2, 7.1 (111) | 14, 15 (341) | 7.2, 6.8 (81) |
| | after | 4.4, 4.6 (41) | 6.4, 5.6 (66) | 11, 13 (382) | 5.8, 6.0 (61) |

"After" also has ten minutes of other work on the engine, so only part of the small gain on pasted queries is matching's.
That seed drew no digits for container lines. Six digits take 92 there, since every line has an offset of ten.

## What each change gains by itself

Each row is dd4890a with one thing switched off, in one run of 25 to 400 queries of seed 11. Runs of the same build differ by up to a fifth.

| Without | Kind | Plain | Container | Untidy | Real |
| --- | --- | --- | --- | --- | --- |
| nothing | substring | 5.0 | 11 | 12 | 16 |
| the search of the vocabulary | | 28 | 39 | 1,038 | 258 |
| the filter of grams | | 4.6 | 40 | 40 | 22 |
| skipping to the patterns that have the piece | | 6.0 | 13 | 13 | 15 |
| nothing | expression | 12 | 14 | 50 | 56 |
| the walk over patterns and slots | | 76 | 98 | 52 | 555 |
| the automaton on whole strings | | 9.3 | 21 | 58 | 74 |
| the digits after a literal, as part of its term | | 12 | 15 | 72 | 62 |
| nothing | pasted | 4.8 | 6.8 | 11 | 6.0 |
| taking a hit in the memory table as a match | | 5.4 | 7.5 | 10 | 6.0 |

Skipping to the patterns is within the noise. It stays because it shares its code with whole words.
The filter of grams takes 0.1, 0.6, 2.7 and 0.5 bytes a line of the four shapes, or 0.4 to 2% of a file, and no time to build that could be measured.

## Options

**Long words.** The index first kept only a hash of an ID, so the vocabulary could not answer for a piece of one.

- Spelling words of up to 127 bytes in their keys (dcb3148) took untidy substrings from 1,230 to 60.
- We expected the filter of grams to remove most of the rest, and it removed nothing: 56. One word in sixty of a base64 blob is longer than
  127 bytes. Each such word marks its zone for every search, and its string is read. With a limit of 511 it was 15, for 0.2 bytes a line.
- Keeping the hashes, and spelling the IDs in a separate list, was written but not measured. It stores each ID's start twice, and every hit needs a look-up and a check.
- A filter of grams for each block of text, in place of the vocabulary, was only reasoned about. Real lines repeat their words in many blocks, so it would be several times larger.

**Digits inside numbers.** Over container lines, `*153803*` took 110 to 120 with a division by ten and a branch-free test of divisibility for each place
(4217412), and 105 with a branch (dd4890a). It takes 92 with one multiplication for each place and no division, which is what stands.
That is worse for a single digit, 690 against 530, where the filter passes nearly every number. Most of the 92 is now reading 95 MB and unpacking it,
so a vector kernel was not written.

**Adding a word of each phrase to an AND of several phrases**, so that each is checked only where the others may match, was tried and not committed.
Over 400 pasted queries it read 0 to 2% more, and took 0 to 7% longer. Phrases that are pasted together mostly stand in the same lines.

**Strings that look like arrays** were always checked, even for one word, and a third of the real text is coloured or escaped lines such as `[task …`.
So `INFO` took 28. The index now lists only strings that also end with `]`, and only a filter on a field checks them.

**`\D` after digits** narrows a term to the words with exactly that many. Folding removes a variation selector, and so can join digits that the
expression sees apart. The index therefore lists the strings that have a selector, and those are always checked.

## What is left

On untidy lines, 4% of pasted queries and a sixth of expressions take 50 to 400. They are a frame that every stack trace has, two common words such as
`"not the"`, or `/from 1\d\D/`. Their candidates lie in most blocks, and three quarters of the time goes to reading and decompressing those.
An index of pairs of words would settle the last two kinds. We estimate 9% more disk as a filter for each block, and did not build it.

A lone short number takes 30 to 70 on every shape. Over half of that is looking up each row's code in several columns.
