# Standbys: idle time spent on the tail

**[Races](../searching/races.md) have replaced standbys.** This entry describes release 0.5.0.

**Decision.** From 24 shards up, a second replica works on each quick search in its spare time, and sends nothing. Once 95% of the shards have answered, the gateway asks the second replicas of the rest, which have their answers ready.
The last few are raced again even if they are at work, and so are their later rounds. **The gain is from two models. [On 477 machines](../testing/where-the-time-goes.md#standbys) the median did not move, and the p99 was lower in two pairs of three. On one machine standbys lost.**

## The problem

On [477 machines](../testing/where-the-time-goes.md), 90% of the shards had answered a calm job at 29 ms, and the last at 77. In 62% of jobs the last answer was a hedge's, which began 32 ms late and took four times the usual CPU.
A replica that reported progress was never raced, though a robbed machine took 304 ms for 67 of CPU. Meanwhile the machines were two thirds idle.

## The options

| option | further replies | further work | what it needs |
| --- | --- | --- | --- |
| tied: the barrier's peer starts the search if no barrier has come in 4 ms, and slow workers are raced | 17% | 15% | the search's name in each barrier |
| ask two replicas | 100%, and a cancel for each shard | 100% | nothing |
| **a silent standby, claimed for the last 5%** | 5% | 100% | a name that both requests carry |

All three are gated by the second node's load. The first model, `rivals/fleetsim-tied-and-standbys.patch`, shares no code with the product, and its noise is fitted to 480 machines. Cells are the p50 and p99 in ms, with two seeds pooled.

| nodes, jobs a second | before | tied | ask two | standby |
| --- | --- | --- | --- | --- |
| 12, 50 | 34, 101 | 32, 89 | 29, 73 | 33, 82 |
| 30, 50 | 43, 112 | 35, 100 | 32, 84 | 38, 96 |
| 120, 50 | 52, 142 | 43, 121 | 41, 101 | 42, 104 |
| 480, 50 | 60, 189 | 51, 140 | 47, 121 | 49, 120 |
| 480, 50, a zone down | 74, 214 | 65, 166 | 62, 150 | 64, 149 |
| 480, 350 | 73, 330 | 65, 301 | 68, 294 | 70, 297 |

Tied requests mend stalls, but leave the second replica cold, so they gain least at the p99. They were built only in that model.
The model charges nothing for replies, which flatters asking two: on the fleet that would bring each job 1.6 MB more, through the same relays. A standby's request rides in the packet that takes the node its own shard's request.

In shorter runs, claiming at 80, 90, 95 and 97% gave p99s of 117, 113, 109 and 125 ms. At 97% the 1% of stalls are too large a part of what is left.

## On real processes

Three nodes of two cores, 3.6 million container lines a shard, 1% of stalls, 50 jobs a second, on a Xeon that other work shared. Three gateways of one cluster took turns, for 20 s each. These answers were not checked.

| p50, p99 ms | first turn | second | CPU-ms for a job and shard |
| --- | --- | --- | --- |
| **neither** | 8.4, 36 | 7.6, 39 | 8.0, 6.2 |
| standbys, begun at once | 11.1, 47 | 9.8, 39 | 11.6, 8.7 |
| ask two (`rivals/ask-two.patch`) | 9.1, 44 | 10.1, 53 | 11.4, 11.1 |

**We expected a gain, and both lost.** Only 3% of such jobs meet a stall, and the p99 is costly queries. Our guess, untraced, is that the second search takes the core that would have answered a barrier or helped the first.
So a standby now begins 3 ms late, and small clusters have none. In the first model, yielding for 4 or 8 ms cost nothing. The goal of 12 ms on three nodes is missed, and no hedge can meet it.

**They lost again where nodes share processors.** 24 nodes on ten cores, with 15,000 lines a shard, took 19 jobs a second from two gateways in turn. One node's standby then competes with another's first request, which no node's queue can see.

| three turns of 15 s | p50 ms | p99 ms | the nodes' CPU-s |
| --- | --- | --- | --- |
| without | 17.0, 13.8, 10.3 | 52, 31, 25 | 13.7, 12.6, 12.2 |
| with | 18.0, 14.1, 13.7 | 62, 49, 38 | 20.1, 18.7, 18.6 |

So there are none unless the cluster has a machine for every two shards. One machine cannot give 24 nodes their own cores, and has neither the fleet's 29 ms of spread nor its cold replicas.

Before that rule, with 36 nodes, relays and live ingest, nodes finished 2,803 standbys and 73 were claimed. None of 1,005 answers was wrong.

## With the real scatter and queue

`BenchmarkStandbys` has 300 nodes of one processor, with six peers, robbed as the fleet's were. Load is a share of all their speed. The first two rows pool six seeds, and the others two, in which chance moves a p99 by about a tenth.

| load | without: p50, p99 ms | with standbys and racing |
| --- | --- | --- |
| 12% | 23, 115 | 17, 86 |
| 12%, a zone down | 29, 154 | 24, 127 |
| 30% | 25, 122 | 24, 130 |
| 50% | 31, 166 | 33, 177 |

## The gate

The node decides, and every reply passes the verdict on. It has spare time while its backlog is under 4 ms, and its processors were under 55% busy, or under 75% once it has begun.
That goes by the kernel's count for the processors that it may use, so stolen time and neighbours count. Our first limits were 30 and 60%. The fleet's calm machines turned out to be 35% busy, so those would seldom have opened.

An unclaimed standby runs behind everything else, counts in no backlog, and is dropped after 200 ms of work. A gateway sends none while it runs over 12 quick searches.

| a step from calm to three times capacity | standbys after the step | whole jobs, with and without |
| --- | --- | --- |
| the second model, 30 nodes | those of 21 jobs, all in the first 100 ms | 2,791 and 2,770 |
| three real nodes, from 50 to 3,000 jobs a second for 6 s, with the first limits | 29 on the node that was watched | not comparable: the load tool fell 10 s behind |

## What it costs

Calm nodes do twice the searching, keep two shards in their caches, and send twice the barriers. A gateway encodes twice the requests. A node keeps at most 16 MB of answers.
`--no-standbys` turns it all off. A cluster from `shardlight up` has none.

While a gateway has at most two searches at a relay, that holds replies for 1 ms in place of 4, since the claims wait for them. That was not measured by itself.

## Moving load off a robbed machine

`BenchmarkRobbedMachines` asks whether [the shares](../searching/balance.md) still work with [six peers](../cluster/six-peers.md). It has 150 nodes and three seeds. No setting was clearly better, so nothing changed.

| p99 ms | 65% | 75% | a zone down, 65% | 75% |
| --- | --- | --- | --- | --- |
| no machine is robbed | 136 | 180 | 222 | 353 |
| **today's shares** | 210 | 314 | 352 | 485 |
| twice the gain | 202 | 288 | 331 | 491 |
| that, from a smaller difference, and up to 90% moved | 211 | 321 | 323 | 520 |
| a backlog of 4 ms as the unit, and up to 90% moved | 215 | 292 | 331 | 458 |

At most one job in 2,000 was refused or partial. So load does pass along chains of shards, up to three quarters of all the machines' speed.
