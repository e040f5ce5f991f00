# Getting to 600 nodes on separate machines

**Decision.** The first runs of 600 nodes put ten or more on each machine, and led to relays.

[The result](#the-result-on-57-machines) is at the end, and [a later run](one-core-fleet.md) has replaced it. This is what the runs before and after it taught.
Every figure is from one run, on 8-core virtual machines joined by software tunnels, with TLS.

## The rehearsals

60 nodes, ten to a machine, 3.6 million lines a shard, 50 jobs a second, 1% of requests stalling.

| commit | p50, p99 ms | what it showed |
| --- | --- | --- |
| `351f4ef`, 512 MiB of cache | 32, 159 | Nodes used 0.13 cores each, so the tail was not load |
| `8629785`, 768 MiB | 23, 52 | After `9461969`. A restarted machine then gave 1,027 ms, and a zone cut just after it 1,753 |
| `9068405`, 768 MiB | 23, 49 | Warming on start (`c096737`) alone did not help a restart: 1,539 ms |

We guessed that first-time queries made the first tail. Listing the slow jobs showed otherwise: most were the *count* of
a query asked dozens of times already, with exactly one hedge. The hedge went to a replica that had never been searched, and
paid 100 to 200 ms to load blocks and build sketches. Benchmarks on a warm shard had hidden this. `9461969` builds sketches
when a block is sealed, and fits three replicas in the cache. The cache grew in the same step, so we cannot say how much
of the gain is which.

In the last rehearsal one of a zone's two machines was destroyed. Each copy fitted the other's disk, but thirty together
filled it. The zone cut that followed then left shards with one writable replica: acknowledgements took up to 23 s, and
50 jobs were partial. None of 40,978 answers was wrong. `27447f8` counts copies against their machine.

## Returning nodes

A node that has just restarted is proven in under a second, and cold for a few. `c89c827` passed over a node for 15 s after its
connection returned, and we expected that to end the spike. The first full-size run still had one, of 1,219 ms. Control drops a
silent node from its shards within seconds, so the gateway forgot it, and met it again as a stranger. `390cf50` treats
a node that is new to the map as cold too.

To compare them, two gateways searched the same 30 nodes at once, 25 jobs a second each, while each of three machines
lost power for 6 s in turn:

| gateway | p99 in each of the three returns, ms | p99 over all | worst |
| --- | --- | --- | --- |
| `c21ea8e` | 966, 639, 702 | 685 | 1,630 |
| `390cf50` | 52, 47, 62 | 56 | 678 |

A few jobs were still slow. A hedge may go to the cold node, which would explain them.

## Why 600 nodes took 70 ms, and 60 took 23

The first full-size run was at `38cc4d2`, with ten nodes on each of 60 machines. Cutting off a zone made it *faster*, 51 ms against 70, so we first suspected slow machines
in that zone. Traces did not bear that out: a different machine was last each time, and an empty query on an idle cluster still took
30 to 40 ms to hear from 98% of the shards. A bare echo took 7 ms over 59 connections and 28 ms over 590. So each
connection costs about 40 µs, probably in the gateway's virtual network card, against 5 µs on loopback. We did not establish why
the zone cut helped.

| tried | p50, p99 ms |
| --- | --- |
| 7 gateways, all taking lines too | 70, 154 |
| 6 gateways that only search | 61, 131 |
| the same, with a job's search and count sent to one gateway (`093aee7`) | 58, 128 |

That run missed T8, T9 and T13, and served 150 jobs a second. At 300, 90% were complete, and at 500, 38%, most of
the rest being partial. [Relays](../searching/relay.md), [fewer packets](../ingest/packets.md) and [admission](../replaced/overload.md) came of it.

## The three full-size runs

| commit | machines for nodes, gateways | stalls: p50, p99 ms | pauses | ack p99 ms | worst as a machine returns, ms | 500 jobs/s | one export, lines/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `38cc4d2` | 60, 7 | 70, 154 | 75, 353 | 68 | 1,219 | 38% complete | not run |
| `4cc0164` | 44, 6 | 32, 72 | 35, 394 | 25 | 518 | 100%, p99 204 | 11,500 |
| `763fb1b` | 43, 6 | 29, 60 | 31, 278 | 26 | 72 | 100%, p99 164 | 214,000 |

The later runs had fewer machines because no more could be had, and kept the nodes past a machine's tenth on a second disk.
Each ran on different machines, so only [the pair on one cluster](../searching/relay.md#the-numbers) isolates the relay. We know of no change
that explains the third run's gain over the second, other than in [exports](../searching/credit.md#streams-from-600-shards).

Beside 20 floods, narrow searches had a p99 of 156 ms in the second run with the readers on the searcher's machine, and
134 with them on another. Nearly all of that was the first three seconds. The third run's 78 ms has the same start in it.

At a tenth of the size, 1,500 jobs a second from one 4-core client took up to 3.2 s in the first seven seconds, while the gateway counted
none over 1 s. The client had no idle time and was opening thousands of connections. From four clients at full size, none was late.

## A false alarm

The first check of the first full-size run called 1,099 of 40,824 answers wrong. All had the same flaw: lines that, by the
feeders' records, were sent only after the reply ended. They grew commoner as the run went on, and were commonest
when replies were quickest. That suggested clocks. The feeders' machines were gone by then, but three that had started with
them were 124, 131 and 148 ms ahead of the searcher, and the check allows 100.

A wider slack would have excused missing lines too. `c21ea8e` adds an offset instead, which moves both bounds: it allows lines
sent up to 135 ms later, and demands those acknowledged up to 135 ms later. With it, the same records have no wrong answer, among 95,688
from that cluster. The offset is inferred from neighbours, some minutes after the run. The load tool [now measures it](oracle.md#the-machines-clocks).
A second, model-made review found the check as strict as before.

## Power loss

`fault record` ran twice against small clusters on these machines, while their power was cut, singly, by zone and all at once,
with slow disks, partitions and lost packets. At `a5d5ba2`: 11 cuts, 8.6 million lines acknowledged, 30,607 answers. At `c21ea8e`: 8 cuts and a
wiped machine, 6.0 million lines, 31,269 answers. Neither broke a promise.

## What the later changes did on one machine

No relay is used there. In three alternating runs on 600 nodes, `d027cb4` against the later code:

| | before | after |
| --- | --- | --- |
| 25 jobs/s, p99 ms (`cc99704`) | 133, 66, 73 | 68, 68, 74 |
| 100 jobs/s, p99 ms (`c13b726`) | 319, 150, 171 | 167, 152, 118 |
| 200 jobs/s, p50 ms | 205, 112, 102 | 130, 160, 147 |
| 200 jobs/s, complete | 99.4, 100, 100% | 100, 98.8, 97.9% |

The first "before" of each had a busy host. So there is no gain, and at the edge of capacity a small loss, most likely from
[searches keeping their seats](../replaced/overload.md). That is also what turns partial answers into refusals past the edge, so it stays.

## The result, on 57 machines

This was the headline until [the run with one node to a machine](one-core-fleet.md). It had the first storage engine and workload, in which most queries repeat,
and 13 to 15 nodes on each of 43 machines with 8 cores. There were 6 gateways, 3.6 million lines a shard, and 50 jobs a second.
It was at `763fb1b`. In brackets is the p99 of another at `4cc0164`. All 21,526 jobs were complete, and none of 67,092 checked answers was wrong.

![Latency in each second of the run](fleet-run.svg)

| phase | s | p50 ms | p99 ms | worst ms | hedges | ack p50, p99 ms | cores: gateways, nodes | largest MB: gateway, node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stalls alone | 100 | 29 | 60 (72) | 92 | 1.1% | 6, 26 (25) | 6.3, 44 | 408, 705 |
| each node paused 1% of the time | 60 | 31 | 278 (394) | 466 | 1.6% | 6, 25 (25) | 6.2, 41 | 418, 745 |
| 3.6 million lines a second | 30 | 30 | 71 (112) | 128 | 1.1% | 8, 168 (194) | 9.4, 48 | 688, 775 |
| a node killed for 10 s | 20 | 26 | 49 (59) | 71 | 1.0% | 6, 40 (24) | 5.6, 39 | 594, 796 |
| a machine cut off for 15 s | 30 | 27 | 59 (62) | 120 | 1.1% | 6, 26 (24) | 5.9, 39 | 530, 823 |
| a machine without power for 5 s | 35 | 28 | 51 (73) | 72 | 1.1% | 6, 25 (26) | 6.0, 39 | 508, 844 |
| a machine destroyed, and its replicas rebuilt | 70 | 28 | 52 (74) | 82 | 1.1% | 6, 24 (29) | 5.7, 43 | 453, 1,150 |
| a zone cut off, with a control member | 30 | 32 | 74 (90) | 158 | 1.2% | 6, 25 (28) | 5.4, 40 | 417, 1,151 |
| the zone back | 45 | 29 | 72 (85) | 135 | 1.1% | 6, 26 (29) | 6.0, 44 | 418, 1,152 |
| all, with 10 calm seconds after the burst | 430 | 29 | 68 (114) | 466 | 1.2% | 6, 40 (41) | 6.2, 42 | 688, 1,152 |

At 500 jobs a second all were complete, with a p99 of 164 ms. At 1,500 it completed 707 a second, and refused the rest.

On one 32-core machine, with about 55,000 lines a shard and 25 jobs a second, that engine had a p99 of 75 to 92 ms on 600 nodes, and 111 to 125 on 1,000.
`git show ca9faab:docs/scale.md` has those runs' tables and commands.
