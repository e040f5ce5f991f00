# Fewer trips in a row

**Decision.** A search works while its barrier is under way. Nodes on separate machines use relays only from 96 up. A search of 10 to 49 shards hedges its last one sooner.
On 30 nodes behind a 2 ms round trip, the three together took the p50 from 21-29 ms to 17-19, and the p99 from 56-85 to 38-52. None has been run on separate machines.

## The problem

[The trace](../testing/critical-path.md) showed three round trips in a row before any work: to the relay, to the node, and to the barrier's peer. A hedge waited for a multiple of all that, and then made its own.

## Working during the barrier

| option | outcome |
| --- | --- |
| [leases](../cluster/read-leases.md) | They trust clocks, and move the wait to writers |
| the gateway also asks a peer, which tells the node | Not built. It adds a packet for each shard, and hides only half of the trip |
| work at once, and start over if the log has grown | Not built. At 7 batches a second and 3 ms, 2% of requests would start over, and beside small senders nearly all |
| work at once, and add the new batches' lines to the reply | Not built. Every kind of request would need a way to merge, for a case that is rare |
| **work at once, and start over only if a peer lists a batch that the snapshot lacks** | 11 of 2,818 requests started over, in a run that had ingest for three fifths of them |

`replication/replica/had_all.go` has the argument. A batch that arrives during the barrier matters only if it was saved before the search began. Then both peers have it, and one lists it.
Wherever that argument is in doubt, the plain rule holds: the log must not have grown. A request reports no progress until its barrier has passed, or a stuck barrier would put off its hedge.
The price is the work of requests whose barriers then fail.

The replica's random histories, and the simulation's probes, check each such verdict against what the log held at the start. Three planted bugs take away parts of the rule.

On three nodes of two cores each, with 1.2M container lines a shard and a round trip of about 3 ms, the same 400 jobs ran one at a time, with no stalls or ingest. These are three alternating runs.

| | p50 ms | p90 | p99 |
| --- | --- | --- | --- |
| the barrier first | 10.2, 11.8, 11.2 | 15.3, 17.9, 16.7 | 25.8, 31.2, 31.5 |
| **both at once** | 8.1, 8.8, 8.6 | 11.4, 12.9, 12.6 | 23.7, 23.3, 25.6 |

One pair of runs with stalls, ingest and 50 different jobs a second gave a p50 of 12.3 against 11.0, and a p99 of 35 against 41. Those tails were a few costly jobs, and waits outside the gateway.

## Thirty nodes

Thirty processes on eight cores, with 60,000 container lines a shard, a proxy that holds each direction for 1 ms, 1% of requests stalling, and 30 jobs a second. Each run has about 350 jobs, all complete and checked.
They differ between runs, and other programs shared the processors. Each row adds to those above it.

| | p50 ms | p99 ms |
| --- | --- | --- |
| before | 29, 24, 23, 21 | 85, 57, 61, 56 |
| work during the barrier | 26, 25, 24, 22 | 69, 65, 63, 60 |
| no relays | 19, 26, 17, 17 | 58, 78, 48, 48 |
| the earlier hedge, and lines sent at once | 18, 17, 19, 18 | 40, 38, 52, 43 |

**The first change gains nothing here.** Thirty nodes want eight cores at once, so early work only delays the peers' replies.

**Relays.** They had [gained no time on 42 machines](tree.md), and were kept from 30 nodes so that fault runs would cover them. They spare a gateway two packets of about 40 µs for each node, and cost a round trip and two wake-ups.
That is level at 60 to 100 nodes, by arithmetic. Where nodes share machines, as in those fault runs, the trip is cheap, and the threshold stays at 30.

## Hedging sooner

A hedge waits until an eighth after 98% of the shards have spoken. Of fewer than 50, that meant all of them, so such searches waited for 1.5 times their 90th percentile. All but one now counts too.

The model in `internal/read/scatter`, with deep shards, 1% stalls, a load of 5%, and about 0.5 ms of random delay on each request. One seed.

| hedge once only so many are unheard | 30 shards: p50, p90, p99 ms | hedges | 600 shards | hedges |
| --- | --- | --- | --- | --- |
| 2% | 11.8, 27.2, 100 | 1.4% | 13.9, 30.7, 129 | 2.7% |
| **2%, or one** | 11.3, 25.8, 101 | 1.5% | the same | |
| 3%, or one, with no eighth added | 10.9, 24.0, 100 | 1.7% | 13.3, 29.6, 151 | 3.3% |
| 5%, or two | 10.8, 24.1, 100 | 1.8% | 13.3, 28.6, 132 | 3.1% |

We expected bolder rules to cut the p99. In the model that is set by costly jobs on slow machines, which no hedge helps. With 2 ms of random delay every rule used up the budget, and the bolder ones gained nothing.

## What a request still costs a node

A profile of jobs for one trace, at 300 a second on three nodes, put 0.43 of their 0.95 ms outside the workers: 0.11 in the scheduler, 0.07 in three writes, 0.05 in the runtime's monitor, 0.04 in decoding and 0.02 in reads.
No part is large, and none was cut. The sleeping and waking shrink by themselves as a node gets busy. What went is whole requests: the second round of over half of the pages, and relaying at 30 nodes.
