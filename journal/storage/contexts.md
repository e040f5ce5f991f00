# A frequent word's postings are divided by the text around it

**Decision.** In version 3 of the segment, a word that a segment has over about 500 times gets one list of postings for each *context*: a few bytes around it.
A phrase or an expression takes or leaves whole lists, and reads no text for them. A word's end before a number, a *label*, gets a key of its own.
The [filter of joints](joints.md) is no longer written. On untidy lines the costliest 0.1% of jobs fell from over 220 CPU-ms a shard to about 25, for 3% more disk and builds that take up to a quarter longer.

[Places](places.md) have since replaced contexts, which are now only read.

## The problem

Of 3,000 jobs on one shard of 3.6M untidy lines, the 80 or so that took over 12 ms were nearly half of the CPU. Most were of three kinds.

| kind | example | CPU-ms | why |
| --- | --- | --- | --- |
| a word, and the shape of a number | `/ids=1\d\d\d\d\d\D/` | 330 | true matches lie in most blocks |
| a word with its punctuation | `"Chicago',"`, `"[orders"` | 100 to 150 | the index knew only the word |
| a few words of every line | `"HTTP/1.1\" 200"`, on real lines | 50 to 100 | all candidates are true |

## The roofline

A string that lies by itself costs a system call and a block, 2.5 µs, of which the call is about half. So an encoding with random access, such as symbol tables
or word numbers, could gain only two or three times. It would also lose the repeats between neighbours that real text depends on. It was not built.
A filter cannot help where the candidates are true. Only exact evidence in the index can: a posting takes about 3 ns, so 150,000 matches take half a millisecond.

Postings for all pairs of words, or positions, had been estimated at a third more disk. *Dividing* a word's postings adds none, but for the runs that it breaks.
A rare word needs no division, since its strings are few. So the writer counts words as it goes, and starts on contexts once a word is frequent.
The occurrences before that stay in a list with no context. Version 2 is the case in which all do, so one reader serves both.

A list is left out if its context contradicts the leaf's literal text, or the digits that follow that. It is taken as matching if the leaf's automaton accepts the context
whatever stands before and after. Otherwise its strings are tested.

## The result

`BenchmarkShard`, 3,000 jobs of the mix, with the seeds 11, 12 and 13. One program read a store of each version at the same time, on two cores of a crowded
32-core AMD EPYC. Cores differed by up to 30%, which the medians show. Real lines are Loghub's samples and 10,000 lines of an access log. Figures are CPU-ms.

| | version | mean | p50 | p99 | p99.9 | store, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| untidy | 2 | 2.88, 2.41, 2.78 | 0.88, 0.71, 0.74 | 38, 25, 32 | 264, 223, 286 | 703 |
| | 3 | 1.63, 1.62, 1.56 | 0.77, 0.75, 0.68 | 15, 16, 15 | 43, 39, 46 | 716 |
| | 3, with the last three steps below, run later and alone | 1.66, 1.42, 1.46 | 0.83, 0.69, 0.69 | 14, 12, 13 | 27, 23, 28 | 722 |
| real | 2 | 1.88, 1.50, 1.63 | 0.67, 0.55, 0.53 | 25, 22, 23 | 63, 52, 53 | 92 |
| | 3 | 1.42, 1.33, 1.38 | 0.65, 0.64, 0.60 | 16, 12, 16 | 24, 24, 25 | 95 |
| container | 2 | 1.43, 1.28, 1.36 | 0.88, 0.72, 0.82 | 11, 11, 10 | 30, 38, 20 | 211 |
| | 3 | 1.09, 1.03, 0.98 | 0.68, 0.61, 0.61 | 6.8, 6.7, 6.5 | 20, 23, 23 | 211 |
| plain | 2 | 0.96, 0.88, 0.82 | 0.59, 0.54, 0.51 | 7.9, 6.6, 6.1 | 15, 15, 14 | 109 |
| | 3 | 0.71, 0.92, 0.63 | 0.45, 0.59, 0.40 | 4.9, 6.6, 4.5 | 9.4, 10, 8.4 | 110 |

Container and plain lines have little text, and the gain in their means is within the noise. A later run gave container lines a p99.9 of 30, 26 and 24.
The costliest untidy job of each seed still takes 40 to 68.

## What each step gained

These are single runs on untidy lines, in the order built, with other work landing between them.

| step | query | before | after |
| --- | --- | --- | --- |
| Contexts, and no filter of joints | `/ids=1\d\d\d\d\d\D/` | 330 | 94 |
| | `"Chicago'," "'Felixstowe'," "'Rotterdam"` | 153 | under 27 |
| | `/from 2\d\D/` | 56 | **109** |
| Labels | `/from 2\d\D/` | 109 | under 15 |
| | expressions' share of the mean, µs | 790 | 220 |
| Frequent phrases of up to 30 bytes, and not three words | `"10.0.218.165"` | 53 | 36 |
| Knowing that `\D` needs a character | `/ids=1\d\d\d\d\d\D/` | 63 | 42 |
| A label's key says that its number ends the value | the same | 48 | 20 |
| A next word of up to four letters is spelled out | `"to the"` | 56 | 32 to 37 |
| Contexts for frequent IDs | `"115838 from"` | 63 to 90 | under 20 |

## On three nodes

Each had two cores, and a replica of three shards of 3.6M untidy lines, with live ingest and 1% of requests stalling. These are single runs of 8 to 12 s on a busy machine, before the last step.
A job asked for 6 lines, so that a shard sends about as many as it would among 600. Each cell is jobs a second, the share that was complete, and the p99.

| | all complete | the next rate tried |
| --- | --- | --- |
| calm | 550, 68 ms | 750, 96% |
| one node dead | 300, 53 ms | 400, 90% |

With all 500 lines from three shards, finding and rendering those is a third of a node's CPU, and matching a quarter. Half of the jobs were then complete at 500 calm, and all at 200 with a node dead.

## Wrong guesses

- **That contexts would make the joints needless by themselves.** An expression does not know where its first word starts. Thousands of rare words end in `from`, and none has contexts.
  A label's key has the last three letters backward, so it finds them all, and spares the search of the vocabulary too.
- **That more contexts are nearly free.** With a word frequent at 64 times and a phrase at 130, a segment had 470,000 contexts, and took 65% longer to build. Searches were hardly quicker than at 500.
- **That building waits for mispredicted branches.** It waits for memory at least as much. See below.

## The cost in building

A line of untidy text lists 34 keys. Each row ran beside the writer of version 2 in `BenchmarkWrite`, the last three on one shared core. Runs of one pair differ by 10 points.

| against version 2 | seal | merge |
| --- | --- | --- |
| low thresholds, and exact counts | +65% | +68% |
| thresholds of 500, counts in one string of eight, and slots and entries fetched ahead | 0 to +6% | +15 to +21% |
| and short hexadecimal IDs sorted as numbers | +13% | +14% |
| and longer phrases, with the words taken in batches through passes that do not branch | +14% | +13% |
| and short next words, and contexts for IDs: what stands | +25% | +25% |

So an untidy line takes about 1.1 µs longer at each build, which misses the aim of no cost. Sealing a real line takes 1.66 µs against 1.26, and a container line the same as before.
An untidy merge's heap is up to 160 MiB, against 125.
Most of the rest is misses in the cache: the table of contexts, the counts, and sorting the postings.
Two things were not tried. A merge could carry its sources' postings over, if it kept their order. And the words of a refrain could be listed only under the refrain, which is about a quarter of all keys.

## Two estimates that cost more than they saved

The estimates of cost were tuned on the mix, which has few short substrings and few wildcards. Then 443 new queries of all kinds were put to one segment
of 600,000 lines, of real samples and free text, beside the program of e820556 on one core. Each cell is from one run.

| | e820556 | with contexts | and the first change | and the second |
| --- | --- | --- | --- | --- |
| all 443, against e820556 | 1 | 2.0 | 0.97 | 0.89 |
| the same on a dense file | 1 | 1.56 | 0.94 | 0.87 |
| `message:*com*sta*`, CPU-ms | 11 | 50 | 50 | 17 |

1. A piece of one or two bytes shared the estimate for a prefix, which had been doubled. So `*ok` read all the text: 140 ms, against 3. It now has its former estimate. Half of that gained nothing more.
2. A further term was read only if it cost under half of the tests. That suits the words of one phrase, which mostly come together, but not the separate pieces of a wildcard.

A phrase of two frequent words of over 24 bytes that matches nothing takes 0.8 ms there, against 0.1. The search that builds an inverted list takes 3 to 7 ms more.

## What is left

- **Digits inside IDs**, such as `*196945*`, take 35 to 47 ms on container lines and 20 to 30 on untidy and real ones. They are one job in 1,500 on container lines, and read about 100 MB of random digits.
  Over half of that is copying and checking pages. An index of six-digit pieces would be several times larger than the IDs.
- **A number of four digits** may be the middle of any UUID, and takes about 20 ms there.
- **The first 500 occurrences** of each word, and then of each phrase, are read in every segment. That is probably why `"to the"` takes 35 ms, and a busy address 40 to 70.
- **A phrase of over 30 bytes** that most lines have, such as a browser's name, is still read in each: 25 to 38 ms on real lines. [Chains of contexts](costly-queries.md) have since cut that.
- **Words of over 24 bytes, and words beyond ASCII,** have no contexts. A phrase of only such words no longer has the joints' help, but for its labels.
- **A new substring** scans the vocabulary, for 15 to 30 ms on untidy lines if many words have it. Substrings are an eighth of the mean.
