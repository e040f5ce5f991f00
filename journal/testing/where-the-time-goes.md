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

Later study corrected parts of this list. A claim needed no barrier ([races](../searching/races.md)). The cap on shares was not the limit, but [one robbed pair](../searching/following-the-mean.md) was.
All 17 quarantines came [before the zone went](../cluster/gentle-copies.md). The slow acknowledgements [followed two of the sending machines](../searching/first-round-diversions.md).

## Release 0.6.0

### The questions

1. Races, trains and the new balance were tuned in a model and on one crowded machine. Do they gain on machines that are really robbed, with a real network? Sixty nodes can show that, with both releases on the same hosts. The same run measures a zone's rebuild.
2. Once that run's finds are fixed, what does the full fleet serve with a zone down, and what stands in the way then?
3. Do 2,000 nodes form in a minute, and stay complete through a zone's loss? They do not fit one machine's memory and cores.

### Sixty nodes: one run after another misleads

We first ran `f466bffb` and then 0.5.0 on the same 69 machines, each with 3.6 million lines a shard. The new build lost: offered 600 jobs a second, it completed 84% with a median of 276 ms, and the old one all of them in 91.
But the hosts had stolen 15% of the nodes' time during the first run, and 7% during the second, eight minutes later. **The same hosts are not the same machines a few minutes apart.**

So we ran both clusters at once, on another 69 machines, and sent the jobs to each in turn for 8 s. Both took lines throughout, and a shard had 2.4 million. A third set of gateways had no [trains](../searching/packets-under-load.md). Each cell has two turns.

| offered | 0.5.0 | `e223430e` | and no trains |
| --- | --- | --- | --- |
| 50 a second: p50 ms | 63, 75 | 67, 52 | 61, 53 |
| 300: p50 ms | 146, 175 | 95, 129 | 73, 83 |
| 700: complete | 70%, 53% | 63%, 67% | 65%, 61% |
| a zone down, 250: complete | 100%, 89% | 70%, 89% | 89%, 87% |
| a zone down, 600: complete | 37%, 50% | 52%, 80% | 56%, 59% |

The new cluster had twice the turns, and so warmer caches. It is no slower, and little more can be said. On sixty nodes, trains cost 20 to 45 ms and gained no capacity that these turns can show. The two experiments took 100 core-hours.

### The full fleet

`94cd9664` ran on 477 nodes, as above. **These hosts stole only 2 to 3% of the mean machine's time, against 9% for 0.5.0, which flatters the new build.** The run cannot separate that from the changes.
Our first try began after its start time, so no lines were sent, and we loaded the fleet again. Both tries together took 630 core-hours.

| | calm, 50/s: typical | slowest 1% | 300/s: typical | slowest 1% | a zone down, 50/s: typical | a zone down, 500/s: typical |
| --- | --- | --- | --- | --- | --- | --- |
| **the job took** (0.5.0) | **46** (69) | **98** (264) | **93** (137) | **416** (877) | **52** (91) | **237** (317) |
| **the limit** | **11** | **11** | **11** | **11** | **11** | **11** |
| jobs complete | 100% | | 100% | | 100% | 81% (39) |
| *asking the shards:* half had answered | 14 | 30 | 34 | 49 | 17 | 76 |
| 90% had | 21 | 44 | 46 | 94 | 25 | 106 |
| the last had | 37 | 74 | 81 | 366 | 43 | 225 |
| **the long tail** | **16** (25) | **30** (179) | **35** (70) | **272** (608) | **19** (46) | **119** (185) |
| *asking again* | 1 | 12 | 0 | 37 | 1 | 2 |
| *merging, writing, and reaching the client* | 10 | 16 | 12 | 22 | 9 | 12 |
| waiting for a train, which the times above include | 0 | 0 | 8 | 5 | 0 | 23 |
| the first 90%: computing | 1.4 | 2.9 | 1.1 | 11 | 1.6 | 1.2 |
| on disk, or off the processor in mid-turn | 0.1 | 0.1 | 0.5 | 4.9 | 0.4 | 0.4 |
| sending: the gateway's encoding, the network and the relay | 9.2 | 22 | 15 | 17 | 10 | 26 |
| waiting: for the relay's bundle | 0.9 | 0.9 | 3.3 | 3.0 | 1.0 | 6.4 |
| for the peer's barrier | 1.3 | 1.0 | 2.2 | 0.9 | 1.6 | 0.9 |
| for other jobs | 0.3 | 0.4 | 3.0 | 7.5 | 0.8 | 16 |
| the last shard: a fault, and the wait to hedge | 16 | 35 | 34 | 111 | 16 | 76 |
| more work: its CPU | 2.7 | 8.3 | 2.8 | 34 | 3.2 | 2.8 |
| a slower machine: work beyond its CPU | 0.7 | 6.1 | 4.2 | 114 | 1.7 | 3.0 |
| waiting for other jobs | 0.9 | 1.6 | 15 | 92 | 3.5 | 102 |
| waiting for its peer | 2.6 | 0.1 | 3.6 | 0 | 8.6 | 0.5 |
| node machines, % of the time: computing | 16 | | 33 | | 18 | 49 |
| in the node's system calls | 5 | | 9 | | 5 | 8 |
| sending: the tunnels and the rest of the kernel | 6 | | 16 | | 6 | 12 |
| on disk | 1 | | 2 | | 1 | 2 |
| stolen by the host | 2 | | 3 | | 2 | 3 |
| idle | 71 | | 37 | | 68 | 27 |
| the 5% of machines most often last: their share of last answers | 24% | | 27% | | 47% | 39% |
| their time stolen; idle | 5; 66 | | 10; 24 | | 11; 50 | 14; 14 |

The calm column is again the later of two stretches. The earlier one, which began under a minute after the bulk load, took 61 ms, and 231 for its slowest 1%. [Scale](../../docs/scale.md) has every phase, and the check of the answers.

**Trains gain on the full fleet,** in neighbouring turns with a zone down. So they stay, although sixty nodes showed only their cost.

| a zone down | with trains | without |
| --- | --- | --- |
| offered 300: complete, and p50 ms | 100%, 153 | 97.8%, 241 |
| offered 500: complete | 81% | 71% |
| the tunnels' and the kernel's share of a machine | 12% | 19% |
| the try with no lines being sent, offered 500: complete | 88% | 68% |

### What stands in the way now

A calm job is 4 times its limit. With a zone down the fleet serves 395 jobs a second, which is 0.62 of the 637 that it serves with all zones up, so capacity now follows the number of machines.

1. **A quarter of the machines' time is idle when jobs are refused.** With a zone down and 500 offered, the mean machine was 27% idle, and the 5% that were most often last were 14% idle. By arithmetic, a little over half of that idle time would reach 500. We have not traced why admission stops there. The slowest shard's queue of 100 ms is the suspect.
2. **The outage mix gains nothing from its repeats.** It completed 406 a second, and the plain mix 395, although most of its questions have been asked before. Equal searches share only within one gateway, and only before the first has left. [A later profile](../searching/repeats.md) found that the plain mix repeats too, and that new questions take two thirds of the search.
3. **The node's own computing is now most of a machine's work:** 49 points of the 71 that are busy. [The search's profile is flat](../storage/flat-profile.md).
4. **Under load the hedge leaves late again,** after 34 to 76 ms, since races give way. The slowest 1% at 300 a second are costly queries that take four times their CPU by the clock.
5. **Acknowledgements have long tails that the searches do not share.** The p99 was 1.9 s in the later calm stretch, and 9.6 s just after the bulk load. One of the three sending machines had most of the latter. With a node away it was 1.2 s, while one gateway lost 45% of its time. None of this is traced.
6. **Second rounds** are 14% when calm, 22 to 30% with a zone down, and 52% with one more node away. Four fifths of the searches for one host need one. In the try with no lines being sent, 58 to 67% of calm jobs had one, so a range that ends in a quiet spell defeats [the estimate of reach](../searching/reach-on-real-batches.md).

## Release 0.7.0

### The questions

1. A model says that [admission by lasting queues](../searching/passing-queues.md) turns the idle quarter into jobs. Does it, on the full fleet with a zone down? The cause is the longest of hundreds of queues, so sixty nodes would not show it. Gateways with the old rule take turns on the same nodes.
2. What do the outage mix, second rounds and acknowledgements come to now, and where do slow acknowledgements wait?

3. Do [cheaper maps](../cluster/two-thousand-nodes.md) keep 2,013 nodes complete through a zone's loss? If not, are their machines short of processors or of disk?

A rehearsal on sixteen machines tests the scripts first.

### The full fleet

`43da2a81` ran on 477 nodes, as above, for 370 core-hours. These hosts stole 4 to 7% of the mean machine's time, against 2 to 3% for 0.6.0, and their round trip was a little shorter. The run cannot separate the hosts from the changes.

| | calm, 50/s: typical | slowest 1% | 300/s: typical | slowest 1% | a zone down, 50/s: typical | a zone down, 500/s: typical |
| --- | --- | --- | --- | --- | --- | --- |
| **the job took** (0.6.0) | **51** (46) | **178** (98) | **91** (93) | **678** (416) | **67** (52) | **230** (237) |
| **the limit** | **11** | **11** | **11** | **11** | **11** | **11** |
| jobs complete | 100% | | 99.97% | | 100% | 99.98% (81) |
| *asking the shards:* half had answered | 15 | 48 | 28 | 146 | 17 | 70 |
| 90% had | 24 | 71 | 41 | 208 | 27 | 91 |
| the last had | 41 | 116 | 77 | 391 | 57 | 217 |
| **the long tail** | **17** (16) | **45** (30) | **36** (35) | **183** (272) | **30** (19) | **126** (119) |
| *asking again* | 0 | 5 | 1 | 18 | 1 | 1 |
| *merging, writing, and reaching the client* | 10 | 61 | 14 | 334 | 10 | 13 |
| waiting for a train, which the times above include | 0 | 0 | 3 | 5 | 0 | 21 |
| the first 90%: computing | 1.3 | 3.2 | 1.0 | 6.2 | 1.6 | 0.9 |
| on disk, or off the processor in mid-turn | 0.2 | 0 | 0.5 | 3.6 | 0.4 | 0.3 |
| sending: the gateway's encoding, the network and the relay | 10 | 39 | 16 | 49 | 11 | 24 |
| waiting: for the relay's bundle | 0.9 | 0.9 | 2.2 | 2.2 | 0.9 | 6.4 |
| for the peer's barrier | 1.6 | 1.6 | 2.4 | 2.3 | 2.0 | 1.5 |
| for other jobs | 0.3 | 0.5 | 1.5 | 3.8 | 0.7 | 13 |
| the last shard: a fault, and the wait to hedge | 15 | 68 | 31 | 94 | 19 | 54 |
| more work: its CPU | 2.7 | 6.9 | 2.5 | 18 | 3.3 | 2.0 |
| a slower machine: work beyond its CPU | 0.7 | 1.8 | 4.0 | 86 | 3.2 | 2.3 |
| waiting for other jobs | 0.6 | 0.6 | 14 | 72 | 3.4 | 110 |
| waiting for its peer | 8.9 | 1.5 | 5.8 | 4.0 | 13 | 1.1 |
| node machines, % of the time: computing | 13 | | 26 | | 14 | 43 |
| in the node's system calls | 5 | | 13 | | 5 | 7 |
| sending: the tunnels and the rest of the kernel | 5 | | 12 | | 5 | 10 |
| on disk | 1 | | 2 | | 1 | 1 |
| stolen by the host | 6 | | 6 | | 6 | 6 |
| idle | 70 | | 41 | | 69 | 33 |
| the 5% of machines most often last: their share of last answers | 36% | | 29% | | 54% | 63% |
| their time stolen; idle | 15; 58 | | 15; 28 | | 19; 52 | 29; 12 |

The calm column and the last are each the later, and better, of two stretches. [Scale](../../docs/scale.md) has every phase, and the check of the answers.

| jobs completed a second | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| all zones up, in a rush (of 1,200, and of 1,500) | 637 | 911 |
| a zone down, offered 500 | 395 | 502 and 493, which was nearly all |
| a zone down, offered 1,000 of the outage mix | 406 | 617 |

**Admission explains little of that.** Each searching machine also ran a gateway with `passingRoom` at 0, which admits by the longest queue as 0.6.0 did, and has every other change. The jobs went to each set in turn.

| a zone down, offered 500: complete; p50, p99 ms | by lasting queues | by the longest |
| --- | --- | --- |
| the first turn | 99.15%; 329, 1,375 | 92.4%; 230, over 2,000 |
| the second turn | 99.98%; 230, 599 | 100%; 212, 532 |

So the new rule turned refusals into waits in the one turn that had any, and changed nothing in the other. That is what the model predicts, on the evidence of one pair of turns.
But the old rule also served nearly 500 here, where 0.6.0 served 395. A job took a typical shard 0.9 ms of CPU, against 1.2 then, and the node's changes explain a few percent of that at most.
Fewer second rounds may explain some more. **The rest is probably these hosts' faster processors, so the figures do not show that 0.7.0 is a quarter faster.**

### What stands in the way at 0.7.0

1. **Robbed machines set the p99 and the limit with a zone down.** At 500 a second the mean machine is a third idle, while the 5% that give two thirds of the last answers lose 30% of their time to their hosts. A typical job waits 110 ms in their queues. [No choice between two survivors helps](../searching/passing-queues.md) when both are slow, so 300 ms needs cheaper jobs or steadier machines.
2. **A new question's cost.** [Repeats are a third of the outage mix's CPU](../searching/repeats.md), so no cache can reach 1,000 a second, and [the node's profile is flat](../storage/two-shards-one-cache.md).
3. **The slowest jobs at 300 a second spend half of their time in the gateway and beyond it,** 264 ms of that between the gateway and the client. The searching machines' own pauses are the suspect.
4. **Slow acknowledgements are mostly not the nodes'.** The report now divides them. In the three stretches with a p99 over 1.5 s, the sender was late or preparing for half to three quarters of the time, and the nodes took 25 to 134 ms. With a node away, the slowest 1% were requests of five times the usual size, which spent 110 to 200 ms in the gateway and 100 to 150 on the nodes.
5. **Second rounds for diverted batches** are gone when calm, but reach 6 to 8% of jobs at 500 a second with a zone down. Those for more lines stay at 6 to 9%.
6. **A gateway peaked at 2.7 GB,** against 1.7, under a larger rush. [Replies that wait to be merged](../searching/second-rounds.md#an-independent-test) are in no account, and a first round now brings more.
