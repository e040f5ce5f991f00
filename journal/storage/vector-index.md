# The index of the text is built eight words at a time

**Decision.** A value's words are listed in columns (`lex.Columns`). With AVX-512, one loop chooses the keys of eight words at once, another finds the IDs among sixteen,
and a third lists each key. Plain Go does the same on other processors, and tests hold the two equal. Every replica still builds every line twice.
The format, the sizes of segments and the moments of merges are unchanged.

A segment's bytes can depend on the processor. Vectors find the IDs in another order, which moves the estimate that sizes their filter. Its keys are the same,
and with that one loop off, sealed, merged and dense files equalled those built with no AVX-512.

## The problem

The aim was to halve what a line costs, and **that is missed**. A line is parsed and compressed once, at the gateway. It is then decoded, logged and appended three times,
built six times, and hashed for a check nine times. `perf` gave these shares of a bulk load into three nodes and three shards, at 8ac5aa8f.

| | seals | merges | checks | appending | the log | the gateway's handler | of the builds, indexing text |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 27% | 19% | 10% | 12% | 5% | 14% | 8% |
| container | 23% | 20% | 8% | 19% | 6% | 13% | 5% |
| real | 41% | 24% | 8% | 7% | 3% | 10% | 32% |

Only that last column had one cause. A word cost about 90 ns, of which 40 went to choosing its context.
A seal indexes 43% of real text and a merge 17%. For untidy text those are 77% and 71%, without its rare fields.

## The result

The machine was a busy 32-core AMD EPYC. Two clusters, with and without these changes, loaded **at once on the same three cores**, twice.
These are CPU-µs a line for three copies, until merges ended. The untidy load was too short to merge. Real lines are only 42,000 samples.

| | nodes, before | after | gain | the gateway, unchanged |
| --- | --- | --- | --- | --- |
| plain | 7.25, 7.37 | 6.95, 7.05 | 4% | 1.4 |
| container | 13.6, 13.8 | 12.8, 12.9 | 6% | 3.1 |
| real | 12.8, 11.4 | 9.27, 8.66 | 24 to 27% | 1.7 |
| untidy | 23.3, 22.5 | 19.9, 20.2 | 10 to 15% | 2.7 |

`tools/bench --targets costs --history 18m` gave these ratios to VictoriaLogs' CPU, on three cores. The peer's own figure for real lines ranged from 5.5 to 8.6 µs.

| | ratio | goal |
| --- | --- | --- |
| plain, one run | 1.01 | 1 |
| container, one run | 0.47 | 0.7 |
| real, the median of three in turn; and a fourth | 1.69, from 2.13 before; 2.48 | 1.2, missed |

At a shard's usual 2,000 container lines a second nothing changed measurably. A node with three replicas takes 0.04 of a core, and 0.22 to 0.26 with 2,000 small senders more.
Those runs were too short to merge. Over two fifths of that CPU is system calls: syncs, sockets and the sleeps of the runtime's monitor.

The rules for sealing and merging are the same, so a job visits as many segments as before. One program searched stores that each version had built, with three seeds. On real and untidy lines its mean CPU differed by under 2%.

## What each change gained

`BenchmarkWrite`, with both versions at once on one core, one run each. Differences under 5% are within its noise.

| change | plain: seal, merge | real | untidy |
| --- | --- | --- | --- |
| Choosing keys by vectors | 8%, 3% | 26%, 17% | 11%, 15% |
| The filter of IDs takes the words that the index or a group has found, and does not find them again | 1%, 7% | 3%, 11% | 8%, 1% |
| Hashing, probing and listing in one loop of assembly; skipping phrases that no word of the eight needs | 5%, 1% | 14%, 3% | 5%, 7% |

Three more were made together: fetching a dictionary's slots, bounds and text ahead, sorting long keys from their highest digit, and spelling short numbers from a table.
They took 5 to 12% from appending and building container lines, and 15% from the checks of real ones.
With `GODEBUG=cpu.avx512vbmi2=off`, builds take from 8% less than before to 1% more.

## What lost

None of these was committed.

| tried | result |
| --- | --- |
| Huge pages for the heap and the arena | nothing in merges. Seals of real and untidy lines gained 15% in one run, and container ones nothing. They [lengthen stretches](ingest-cpu.md#what-lost) |
| A bitmap of the frequent counters, an eighth of their size | nothing, though the profile puts most of the loop's time on reading them |
| Parsing a slot's numbers as its words are found, while they are in the cache | a larger share of the profile than the separate passes |
| Fetching patterns ahead, for their sort and their groups; ending the search for unseen codes early | nothing |

## What halving would take

No function now has over 5% on any shape that we profiled, so only building less often is left. Neither way was built. [Both were weighed again](building-less.md), with measurements.

**Sealing with no index during a bulk load.** Leaving out the index took 17% from a plain seal, and 55% from a real or untidy one. That is about a fifth of all for those two, and a twentieth for plain lines.
But a search would then scan every unmerged segment, for an estimated 30 to 90 ms where it takes 1 or 2, and a fleet is searched most while senders catch up.

**One replica building for all** would save up to two thirds of the builds: 30% of all on plain lines, and about 40% on real ones. [The difficulty](who-builds.md) is that replicas' logs differ in order.
One way needs no new state in replication. Replicas end a table at a batch whose ID's hash says so, and then mostly hold the same set of batches in it. A replica that finds its set in a peer's segment
copies the file, rewrites only the arrays of batches, and checks it against its own table as now. Otherwise it builds its own. Merges would have to be aligned likewise.
It would send about 115 bytes more between zones for a real line, and 800 for an untidy one. Sets would agree least in a bulk load through many gateways, which is when it matters.
At the usual rate it would save a node 1 to 5% of a core.
