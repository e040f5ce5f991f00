# What a line costs on its way in

**Decisions.** A node that is seldom searched seals free text with fewer places. Places are kept for words of 32 strings, and not 24. Early merges stay as they are.
**Ingest CPU still misses its goal by far:** three copies of real lines take 2.6 times what VictoriaLogs takes for one, against 1.2.

## The roofline

CPU-µs a line and copy, from `BenchmarkWrite` at 0.5.0, on one core of a crowded Xeon at 2.8 GHz. Runs differ by up to a half. "Real" is the fitted logs.

| | container | real | mixed | untidy |
| --- | --- | --- | --- | --- |
| encode, once at the gateway | 1.3 | 0.4 | 0.8 | 1.0 |
| append | 0.9 | 0.5 | 1.5 | 1.3 |
| seal, and read back | 1.7, 0.3 | 2.5, 0.5 | 7.6, 1.2 | 12.9, 0.8 |
| merge, and read back | 1.6, 0.4 | 2.2, 0.2 | 7.6, 0.5 | 9.5, 0.5 (estimated) |
| three copies, with two builds each | 16 | 18 | 56 | 76 |
| with an early merge too | 22 | 25 | 80 | 106 |
| if each replica built a line once | 10 | 11 | 31 | 46 |
| if one replica built it once, for all three | 6 | 5 | 14 | 16 |

The last two rows are calculated. `perf` on a bulk load of real lines gave seals 35%, merges 27%, the gateway 18%, appends 7%, the log 3%, and the scheduler and first touches of memory about 7%.
No function had over 5%, and the index of the text was half of each build. **So no local change can halve the cost. Only building less often can.**

On a calm node with container lines and 50 jobs a second, merges had 21% of the four processes' CPU, searches 17%, seals 9%, the runtime's monitor 8%, syncs 5% and appends 4%.

## A calm node

[0.5.0 seemed to use half as much CPU again](../testing/costs-of-0.5.0.md) as 7ca0bd1d. Three nodes on a quiet AMD EPYC were loaded with four minutes of container lines, and then took 50 jobs a second. The builds ran in turn, with three seeds.

| | 7ca0bd1d | aff4ed8e |
| --- | --- | --- |
| CPU-ms for a job and shard, with ingest: the first 15 s | 3.9, 3.8, 3.7 | 7.8, 5.0, 10.0 |
| the next 22 s | 3.2, 3.2, 2.9 | 4.5, 6.3, 2.7 |
| p99 ms, in those 22 s | 15.6, 13.8, 13.5 | 11.9, 11.4, 10.8 |
| nodes' CPU-s to load: container | 35, 25, 24 | 24, 22, 23 |
| mixed, six minutes | 174, 152, 143 | 133, 127, 131 |
| untidy, six minutes | 104, 85, 78 | **92, 89, 88** |

The extra CPU comes in lumps, and the run in which it came soonest was then cheaper than 7ca0bd1d. That fits [early merges](../searching/rushes.md), which join what the load left once searches begin. We did not run a build without them.
In a steady state they cost one more build of each line: by the table, 1.2% of a core with container lines, and 5% with mixed ones. That is idle time, since a rush stops them, so they stay.

## What was changed

| change | gain alone | price |
| --- | --- | --- |
| A seal stops giving places past 32,768 settings, unless the node takes five pages a second | an untidy seal 23% less, and a mixed one 6%. Container and real lines are unchanged. Eight seals of each kind ran in turn | phrases in the rest of that small segment are tested on its strings, until it is merged. That was not timed |
| The index's writer finds an entry without Go's check for nil, which read the first byte of its page | adding runs fell from 24% of an untidy build to about 18%, by the profiles. Timings could not show it | none |
| The gateway remembers what a label such as `expires` says of a time | those expressions were 2.5% of a load of real lines. Not timed afterwards | none |
| Places for words of 32 strings | a dense mixed line from 117.1 to 116.7 bytes, or 32.9% over version 3 | up to eight more strings to test, for a rare word in a segment |

The first came after the runs above. A seal is about half of an untidy line's cost, so it should bring that shape back to 7ca0bd1d's. That has not been measured on real nodes.

| not kept | result |
| --- | --- |
| Dense blocks of 56 KiB, in place of 48 | 115.3 bytes, but each string that a search reads decodes a larger block |
| zstd's next level for dense text | 116.0 bytes, for up to twice the CPU of compressing |
| Packing lists of places from 20 runs, and not 12 | 117.1 bytes |
| Seals with no places at all | untidy 32% less, mixed 27% less, and real lines **16% more** |

## Against the peers

One run of `tools/bench --targets costs --history 30m --jobs 12`, with 3.6 million lines a shard, on four cores of that crowded Xeon. The peers are VictoriaLogs v1.52.2 and chdb 3.4.0. No checked answer was wrong.

| held-out real logs | 7ca0bd1d | aff4ed8e | the peer | ratios | goal |
| --- | --- | --- | --- | --- | --- |
| CPU-µs to load a line | 37.7 | 42.3, and 39.2 in another run | 16.3 | 2.3, then 2.4 to 2.6 | 1.2 |
| CPU-ms for a new query, the geometric mean | 13.0 | 10.2 | 97 | 0.13, then 0.105 | 0.04 |

Container lines took 46.8 µs to load, against 53.1, or 0.88. A new query took 15.2 ms, against 113, or 0.13. The peers ran some minutes later there, and 7ca0bd1d did not run.

On these logs the new build may be up to a tenth dearer to load than 7ca0bd1d. The machine's noise is as large.

## What stands in the way

Each of these was only reasoned about.

- **One replica builds, and the others copy.** It is the only design that reaches 1.2. [Replicas number their batches differently](../storage/who-builds.md), so it needs a map of positions for each segment.
- **A flood keeps its tables as payloads, and builds them once.** That would save a quarter to a third, of bulk loads only. [Piles](../bugs/fixed/bug-node-passes-a-gibibyte.md) did so with whole tables, and took too much memory.
- **A merge reuses its inputs' index.** Strings would have to keep their order, and a search would read twelve times as many runs.
- **Receipts** double a node's syncs. All syncs are 5% of calm CPU, so [sharing one](retry-receipts.md#cost) with the first batch could save about 2%, and some of the monitor's time.
- **A sync holds one of a node's two processors** until the runtime notices. The fleet's machines were idle on their disks for 2% of the time, which bounds that gain.
