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

## The questions for release 0.5.0

The same fleet, lines and queries answer them again. One more needs the full size too: do [standbys](standbys.md) shorten the tail? They gained in two models, and lost on one machine.
