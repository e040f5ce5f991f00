# 600 shards on real processes, and relays that sum or merge

**Decision.** Relays go on only bundling. A shard whose matches are a few clumps gives them all at once. Exports are compressed between members.

## The problem

[The bytes and rounds of a page](first-round-bytes.md) had been shown only by a replay and a model, and nobody had built relays that sum or merge.

## How it was measured

The fault tool's rig ran 120 nodes with 600 shards, in 9 sectors, with TLS, a round trip of 2 ms, and 1% of requests stalling. The nodes shared six cores, and the gateway had two.
A second gateway took the live lines. Bytes are those of the gateway's network device, so they include envelopes, TLS and TCP. Every answer was checked, and none was wrong.

**These shards hold 3,600 to 6,000 container lines, a thousandth of the fleet's.** So their counts are smaller, and their estimates poorer. The nodes' cores set every wait: a p50 of 110 to 230 ms, at 5 to 7 jobs a second.

| the workload's mix, for each job | jobs | MB in, out | the gateway's CPU-ms | second round |
| --- | --- | --- | --- | --- |
| 7 senders, so that all matches are clumped | 159 | 1.16, 0.54 | 26 | 48% |
| 300 senders | 228 | 1.11, 0.56 | 39 | 33% |
| the same, with the rule for clumps, from a cold start | 646 | 1.09, 0.74 | 36 | 25% |

- **Envelopes are 0.1 MB.** The replay of a full shard gave 1.5 MB without them, so we expected 1.6. [480 machines moved 2.9](stragglers-and-lulls.md).
- **A gateway is not the limit.** Its CPU includes 5 to 7 ms of idling for each job. At 40 ms, nine gateways carry 500 jobs a second on 2.2 cores each. That is arithmetic: the nodes here could not serve that rate.
  Deciphering, expanding and compressing, which no design avoids, are about 4 ms. The rest is flat: a tenth each for decoding, sending, system calls and the scheduler.
- **Relaying is 2% of the nodes' CPU,** or about 9 ms a job, without its socket reads. With one shard to a node it would send five times the packets.
- **Second rounds miss the goal of 10%, but are not waited for.** Every job has about six stalled shards, and its second round ends before their hedges do. In the last row, no job's critical path had a second round for lines.
  In another run, half of them asked shards that had spent their credit of five lines, mostly just one. The others asked shards that had held lines back, most widely in the first seconds of the feed, while the senders' lag was misjudged.

## Summing and merging in relays

The commit "Try relays that sum counts and merge lines" has both, and the next removes them. A relay decodes the replies of one search in a bundle.
It either sums their histograms and values, or drops the lines that 501 others beat. The gateway discards a whole sum if a hedge has won for one of its shards, and asks the rest again.

Three alternating runs of each, of 84 jobs for the mix and 26 to 43 broad ones. The broad jobs' CPU is without the idling, estimated at 36 ms a second.

| | the mix: MB in | the gateway's ms | broad jobs: MB in | the gateway's ms | their p50 |
| --- | --- | --- | --- | --- | --- |
| **only bundle** | 1.11, 1.09, 1.09 | 33, 28, 29 | 2.05, 2.15, 2.15 | 35, 34, 38 | 226 |
| sum | 1.06, 1.05, 1.06 | 27, 24, 34 | 1.74, 1.77, 1.90 | 31, 31, 34 | 237 |
| merge | 1.08, 1.08, 1.09 | 28, 28, 30 | 2.28, 2.23, 1.83 | 37, 36, 30 | 237 |

Merging gains nothing: a sector has a few hundred lines of a page, so it seldom has 501 to beat any with.
Summing saves 3% of the mix's bytes, and 15% of a broad job's with a tenth of its CPU, and no time. At full depth it could save up to 0.7 MB.
But it moves work from gateways that have cores to spare to nodes that do not, and a count's second round replaces one shard's reply, which a sum no longer has. The trial did not handle that.

## Clumps

A shard takes its own matches for a sample of the fleet's. One request's 15 lines lie in one batch, so their shard supposed 9,000, and stopped at five.
It now measures its clumps by the batches of the lines that it has given, and goes on if all its matches make fewer than about eight. `BenchmarkClumps`, in `internal/read/serve`, models 40 searches of each:

| lines sent; in one round | before | 4 clumps | **8** | 16 |
| --- | --- | --- | --- | --- |
| one request, on 3 hosts | 81; 52% | 82; 65% | 89; 100% | 89; 100% |
| one host's burst, of 400 lines | 381; 28% | 382; 28% | 400; 100% | 400; 100% |
| one host, 4 a second | 3,643; 22% | 4,105; 28% | 5,579; 72% | 6,579; 100% |
| one host, 20 a second | 5,197; 0 | 6,618; 0 | **9,393; 0** | 16,202; 0 |
| ten hosts' burst, of 9,000 lines | 1,278; 0 | 1,279; 0 | **3,661; 0** | 7,338; 2% |
| one host, 300 a second | 3,125; 0 | 3,166; 0 | 3,254; 2% | 3,298; 10% |
| 100 hosts, 300 a second | 1,062; 100% | the same | the same | the same |

The two cells in bold are the price. A page of all of one host's lines still takes two rounds. Its batch outgrows a shard's 110 KB, so a fix must also bound the gateway's memory in another way, for a round that nobody waits for. That was not built.

## Exports

A million lines, or 1.28 GB, in three alternating runs. As they were, they took 2.5, 2.9 and 3.0 s, and 3.7 to 4.4 s of the gateway's CPU.
With S2 between members they took 2.7, 2.9 and 2.6 s, and 3.7 to 4.1, and the gateway received 0.43 GB. So a third of the bytes costs the gateway nothing. The nodes' CPU was not measured.

## At 2,000 shards

Nothing broke. Ninety-six nodes with 2,000 shards shared three cores, with relays and stalls, but no delay or TLS. They formed in 11 s, and took 735,753 lines.
All 28 jobs were complete and right, given a timeout of 10 s, and the slowest took 1.2 s. A job moved 1.8 MB, and a broad one 5.5. Statistics, patterns and a tail each answered.
With a zone killed, a count and a sorted export had every line. The gateway had peaked at 232 MiB before that export.

In the simulation, `TestLargeCluster` passed three seeds of 2,000 nodes, with 67 faults and 150 answers, in ten minutes. Only the simulation's own tables had to grow.
