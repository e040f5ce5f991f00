# Where the time goes on the full fleet

## The questions

One machine can hold 600 shards, but not 3.6 million lines in each, and its nodes share cores and a loopback. So only the full fleet can answer these:

1. How far is a job from the least time that these machines could need?
2. When have half of the shards answered, 90%, and the last? What were the first 90% doing, and why was the last one last?
3. How many jobs a second does the fleet serve, with every zone up and with one down, and what stops it?

A rehearsal on nine machines tests the scripts first.

## Method

No more than 500 machines were lent, so **the fleet has 477 nodes, and not 600.** Each has a machine of two cores, and a shard has 3.6 million container lines and gains 2,000 a second.
Eight gateways search and six take lines, with eight cores each. All are virtual machines on shared AMD EPYC hosts, with TLS over software tunnels and a round trip of 3 ms. 1% of shard requests stall for 500 ms.
The zone and the single nodes were stopped with SIGSTOP. Every figure is from one run, which took 324 core-hours.

Two instruments were built for it. A traced answer's path has a `spread`: when half, 90% and the last of the shards first answered, the mean round of the first 90%, and the last shard's round.
`load watch --machine` reads the kernel's counters for the whole machine each second, and times a fixed sort. `load report` prints both.

## Release 0.4.0

Times are means in ms, over the tenth of the jobs around the median, or over the slowest 1%. They cover the jobs that were admitted.

| | calm, 50/s: typical | slowest 1% | 300/s: typical | slowest 1% | a zone down, 50/s: typical | a zone down, 500/s: typical |
| --- | --- | --- | --- | --- | --- | --- |
| **the job took** | **90** | **891** | **494** | **1,895** | **98** | **1,295** |
| **the limit** | **11** | **11** | **11** | **11** | **11** | **11** |
| jobs complete | 100% | | 57% | | 100% | 25% |
| *asking the shards:* half had answered | 21 | 67 | 50 | 176 | 23 | 45 |
| 90% had | 29 | 113 | 83 | 262 | 33 | 94 |
| the last had | 77 | 583 | 475 | 1,415 | 86 | 1,262 |
| **the long tail** | **48** | **470** | **392** | **1,153** | **53** | **1,168** |
| *asking again,* or waiting out the deadline | 0 | 263 | 2 | 495 | 1 | 24 |
| *merging, writing, and reaching the client* | 13 | 57 | 19 | 47 | 11 | 14 |
| the first 90%: computing | 2.4 | 32 | 2.5 | 27 | 2.1 | 1.9 |
| on disk, or off the processor in mid-turn | 0.3 | 0 | 0.8 | 7 | 0.6 | 0.9 |
| sending: the gateway's encoding, the network and the relay | 13.4 | 29 | 20 | 22 | 14 | 22 |
| waiting: for the relay's bundle | 2.4 | 2.7 | 2.8 | 2.8 | 2.6 | 3.1 |
| for the peer's barrier | 1.5 | 0.6 | 2.1 | 1.0 | 2.0 | 2.9 |
| for other jobs | 0.4 | 2.9 | 5.6 | 20 | 0.8 | 11 |
| the last shard: a fault, and the wait to hedge | 32 | 80 | 36 | 19 | 31 | 13 |
| more work: its CPU | 9 | 67 | 8 | 65 | 6 | 3 |
| a slower machine: work beyond its CPU | 13 | 237 | 21 | 292 | 7 | 2 |
| waiting for other jobs | 9 | 170 | 371 | 919 | 12 | 1,217 |
| waiting for its peer | 3 | 0 | 0 | 0 | 17 | 0 |
| node machines, % of the time: computing | 17 | | 36 | | 17 | 43 |
| in the node's system calls | 5 | | 10 | | 5 | 9 |
| sending: the tunnels and the rest of the kernel | 6 | | 13 | | 7 | 14 |
| on disk | 2 | | 2 | | 2 | 2 |
| stolen by the host | 5 | | 6 | | 3 | 4 |
| idle | 65 | | 33 | | 67 | 29 |
| the 5% of machines most often last: their share of last answers | 36% | | 84% | | 50% | 99.7% |
| their time stolen; idle | 23; 39 | | 18; 10 | | 17; 44 | 6; 21 |

**The limit** is three round trips of 3 ms (client to gateway, gateway to node, and the barrier), 0.2 ms for [a shard's floor](honest-generator.md), and about 2 ms to carry 0.6 MB of lines in and out.
A stall need add nothing, if two replicas are asked at once. So a calm job is 8 times its limit, and its slowest 1% are 80 times.

**Capacity.** The fleet completed 168, 233 and 211 jobs a second when offered 300, 500 and 1,200. With a zone down it completed 140 and 121 of 300 and 500, and 193 of the outage mix's 1,000.
Each further job cost a machine 4 ms in all. Spread evenly, that would allow 380 a second. At the floor of 0.2 ms, with no tunnels, it would allow about 7,000.
The [earlier run](large-fleet.md) served 415, on lines without accents and phrases that began at words.

| other phases | p50, p99 ms | complete |
| --- | --- | --- |
| the first 25 s after the bulk load | 110, over 2,000 | 95.7% |
| the 15 s after the rush | 73, 619 | 99.6% |
| a zone down, and single nodes paused for 3 s, 40% of the time | 170, over 2,000 | 78% |
| the bulk load: half of the senders had finished, 90%, and the last | 206, 263 and 359 s | |

### What it says

1. **It is the tail, and not the mean.** 90% of the shards have answered after a third of a calm job's time, and after a sixth of a loaded job's. So spread, move or repeat the slow ones' work first.
2. **When calm, the last answer is a hedge's in 62% of jobs.** It starts 32 ms late, on a replica that has not seen the query, and costs four times the usual CPU.
3. **Under load, the last answer comes from a few groups of three.** One machine in ten lost over 16% of its time to its host, and one in a hundred over 44%. The fixed sort does not show that: those machines' processors were as fast as the rest.
   Their two peers took up their work, and then the group was full while the mean machine was a third idle. With a zone down, one pair gave 97% of the last answers. Work cannot leave a group, since its three nodes hold the same three shards.
4. **Repair made the worst group.** Control replaced two slow nodes during the calm stretch. Each one's replicas went to the three lowest names in its zone, which is fair by count. But those were in the same groups for both zones, so three groups each had five shards in place of three.
   The one that also had a robbed machine gave a quarter of the last answers at 300 a second.
5. **Admission lets the slowest queue stand at 0.4 to 1.2 s.** Admitted jobs wait there, and some run out of time.
6. **The slowest calm jobs pay the tail twice,** since they need a second round.
7. **Seals and merges are 31% of a calm node's CPU,** and folding accents 10%. The machines also give idle pages back to their hosts, so a node read 5 to 10 MB a second from its disk.
8. **The searching gateways are not the limit.** They were half idle. Six gateways were too few for 960,000 lines a second: the busiest was 70% busy, and the median acknowledgement took 25 to 180 ms.

The cluster counted the 1,940,779,295 lines that were sent. A sample of 1,878 answers, without substrings and expressions, was compared with the lines, and none was wrong.

## Release 0.5.0

The same lines and queries ran at `ebd10664`, on another 500 machines of the same kind, for 350 core-hours. That build has [six peers](../cluster/six-peers.md), [arbiters](../cluster/zone-and-a-node.md), [places](../storage/places.md), [standbys](../replaced/standbys.md) and [shorter queues](../searching/rushes.md).
**These hosts stole 9% of the mean machine's time, and the first run's 5%.** That works against the new build. The run cannot say what each change gained, and their own entries do.

| | calm, 50/s: typical | slowest 1% | 300/s: typical | slowest 1% | a zone down, 50/s: typical | a zone down, 500/s: typical |
| --- | --- | --- | --- | --- | --- | --- |
| **the job took** (0.4.0) | **69** (90) | **264** (891) | **137** (494) | **877** (1,895) | **91** (98) | **317** (1,295) |
| **the limit** | **11** | **11** | **11** | **11** | **11** | **11** |
| jobs complete | 100% | | 99.98% (57) | | 100% | 39% (25) |
| *asking the shards:* half had answered | 19 | 27 | 29 | 49 | 20 | 63 |
| 90% had | 30 | 51 | 47 | 104 | 31 | 108 |
| the last had | 55 | 230 | 117 | 712 | 77 | 293 |
| **the long tail** | **25** (48) | **179** (470) | **70** (392) | **608** (1,153) | **46** (53) | **185** (1,168) |
| *asking again,* or waiting out the deadline | 1 | 30 | 2 | 84 | 2 | 5 |
| *merging, writing, and reaching the client* | 13 | 13 | 20 | 92 | 13 | 22 |
| the first 90%: computing | 1.2 | 6.4 | 1.1 | 7.6 | 1.6 | 1.6 |
| on disk, or off the processor in mid-turn | 0.5 | 2.4 | 0.6 | 6.5 | 0.6 | 0.7 |
| sending: the gateway's encoding, the network and the relay | 12.5 | 13 | 18.5 | 23 | 12 | 32 |
| waiting: for the relay's bundle | 1.1 | 1.3 | 2.2 | 2.3 | 1.3 | 3.1 |
| for the peer's barrier | 2.5 | 1.3 | 3.5 | 1.9 | 2.7 | 2.7 |
| for other jobs | 0.4 | 1.7 | 2.2 | 7.7 | 1.0 | 14 |
| the last shard: a fault, and the wait to hedge | 31 | 38 | 43 | 48 | 30 | 58 |
| more work: its CPU | 2.6 | 46 | 3.9 | 46 | 3.5 | 4.3 |
| a slower machine: work beyond its CPU | 1.9 | 102 | 7 | 327 | 5 | 6 |
| waiting for other jobs | 1.7 | 27 | 40 | 267 | 10 | 187 |
| waiting for its peer | 5.6 | 0 | 4.8 | 0 | 12 | 0 |
| node machines, % of the time: computing | 17 | | 38 | | 19 | 39 |
| in the node's system calls | 7 | | 12 | | 5 | 8 |
| sending: the tunnels and the rest of the kernel | 8 | | 15 | | 7 | 13 |
| on disk | 2 | | 2 | | 1 | 1 |
| stolen by the host | 10 | | 9 | | 7 | 8 |
| idle | 57 | | 25 | | 61 | 31 |
| the 5% of machines most often last: their share of last answers | 36% | | 30% (84) | | 58% | 60% (99.7) |
| their time stolen; idle | 22; 40 | | 25; 13 | | 34; 26 | 30; 11 |

The calm column is the later of two stretches. The earlier one took 75 ms, and 506 for its slowest 1%.

| jobs completed a second | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| all zones up, offered 300, 500 and 1,200 | 168, 233, 211 | **302, 499, 546** |
| a zone down, offered 300 and 500 | 140, 121 | 208, 196 |
| a zone down, offered 1,000 of the outage mix | 193 | 218 |
| a zone down and one more node away, offered 300 | not run: all would be partial | 192 |
| partial answers in the whole run | 4,807 | 46 |

With a zone down and single nodes paused, 99.93% of jobs were complete, where 78% were. The bulk load's senders finished after 270, 309 and 370 s: half, 90% and the last.
The cluster counted all 2,017,726,675 lines that were sent. A sample of 2,447 answers, without substrings and expressions, was compared with the lines, and none was wrong.
That check costs about 10 core-hours. Its parts are uneven, since the largest sender has an eighth of the lines.

### Standbys

Each searching machine also ran a gateway with `--no-standbys`, and the jobs went to each set in turn.

| 50 jobs a second: p50, p99 ms | with | without |
| --- | --- | --- |
| the first 20 s of each | 75, 328 | 71, 323 |
| the second 20 s of each | 69, 194 | 76, 428 |
| a zone down | 91, 402 | 94, 540 |

The median does not move, and the p99 was lower in two pairs of three. Each p99 rests on about ten jobs, so that is weak evidence. Standbys cost 7 points of a calm machine's time, which was idle. They stay on.

### What stands in the way

A calm job is 6 times its limit. With all zones up the fleet is now full on the whole, as the mean machine is only 19% idle at 500 a second. In order of size:

1. **The hedge leaves too late.** It is 31 of the calm job's 69 ms. A standby has its answer ready, but is claimed only once 95% of the shards have answered, and the claim then needs its own barrier and round trips: 19 ms more.
   Sending the standby's answer unasked when the first replica is silent, as a tied request would, could remove most of both.
2. **With a zone down, robbed machines still set the limit.** The mean machine is 31% idle while 5% of them, with 30% stolen, give 60% of the last answers. The [best division](../cluster/six-peers.md#the-limit-of-each-layout) would use them all, but a first replica gives up at most half of a shard's searches to each fellow.
   Capacity fell to 0.37 of the calm one, where two thirds of the machines should keep 0.67. Control also quarantined 17 slow nodes during the run, and their copies were part of the load.
3. **A job costs a machine twice its search.** From 50 jobs a second without standbys to 500, machines went from 25 to 70% busy. So each further job took 2.0 ms, of which the search was 1.0. The rest is messages, barriers, relays and tunnels. Sending is also two thirds of a typical shard's round.
4. **Diverted batches make second rounds.** With a zone down, 43% of jobs had one, against 22% when calm, and 79% with one more node away. Robbed nodes seem to count as stalled, so that their writes move. [The calm ones had another cause](../searching/first-round-diversions.md).
5. **The slowest jobs are costly queries on a cold or robbed machine:** 46 ms of CPU where the typical shard needed 6, and three to eight times as long by the clock.
6. **Acknowledgements were slow for 25 s after the bulk load,** with a median of 4.7 s in the first 15, where the first run had 0.2 s. This has not been traced. The suspects are diversions from nodes that are busy merging, and the six gateways, one of which lost 39% of its time. [A later look](../searching/first-round-diversions.md) points to the senders' machines.

## Release 0.6.0

### The questions

1. Races, trains and the new balance were tuned in a model and on one crowded machine. Do they gain on machines that are really robbed, with a real network? Sixty nodes can show that, with both releases on the same hosts. The same run measures a zone's rebuild.
2. Once that run's finds are fixed, what does the full fleet serve with a zone down, and what stands in the way then?
3. Do 2,000 nodes form in a minute, and stay complete through a zone's loss? They do not fit one machine's memory and cores.
