# 600 node processes, second rounds, and an export's one goroutine

**Decisions.** A poll of many clocks is spread out. A shard discounts what chance can explain at the edge of its range, and a hedge carries the cut-off.
The connections' readers expand an export's lines.

## What grows with the nodes

600 real nodes, three control members and two gateways shared four cores, with TLS over loopback. As released, their 22,000 handshakes kept timing out there.
So that build had a minute for each, and slower idle timers. No latency from it means anything.

The controller used 0.12 of a core, and 6 ms for each plan. `status` took 0.2 s. An idle gateway used 0.15 of a core, and sent 1,200 packets a second, mostly pings.
After every node was killed and restarted, a count had all 287,556 lines.

**Every 2 s, each gateway also sent 600 packets at once.** A sample of seven clocks confirms the time only if the last whole poll was exact to 2 ms. A poll's error was counted
from its first question, so one of 600 machines never was. At 80 µs a packet, that is 50 ms of a gateway's link in each 2 s, which would reach the p99.
The questions are now spread over half a second, unless something waits for the time, and the error is that of the quickest majority's round trips.
Trusting inexact samples was no option: [they can walk away from the true time](../bugs/fixed/bug-sample-narrows-the-clocks.md). A test shows the spread, and its gain was not measured.

## Bytes

[The replay's 1.5 MB](first-round-bytes.md) was too high. Its queries came from the one shard that all 600 imitate, so every shard had every rare ID and trace.
They now come from other lines. A page then moves 826 lines, and the model of the reach had said 825. These are kB a job, at 3.6 million container lines a shard:

| | lines | hosts | histogram | services | names | in all, as the summary counts |
| --- | --- | --- | --- | --- | --- | --- |
| the shard's own queries, 200 jobs | 865 | 562 | 96 | 18 | 1 | 1,519 |
| others' queries, 400 jobs | 498 | 659 | 97 | 16 | 1 | 1,251 |

With 0.1 MB of envelopes, that seemed to meet the goal of 1.5, so no format was changed. **It was wrong: [480 machines moved 2.9 MB](stragglers-and-lulls.md).** A replay has no lines on their way. Hosts would be next: `*` moves 2.8 MB of their counts.

## Second rounds

36 nodes held 600 shards of 3,600 to 6,000 container lines, with relays, TLS, a round trip of 2 ms, and 1% of requests stalling.
A gateway logged the reason for each later request. **None was for values or names.** Apart from counts that starved nodes put off, all were for lines, and mostly asked one or two shards.

1. **A shard that is busy at the edge by chance** took that for an incident, and shortened its reach. That is just the shard with most of the page. Three deviations are now taken off.
2. **A hedge judged by a later clock.** It saw newer lines, supposed that the others had sent such lines too, and held back older ones. Its second round then came after the hedge, on the critical path.
   Once seven shards in eight have replied, a hedge now asks for all lines up to the cut-off. This cause was found by reading.
   Sending the search's start time was not built: if all shards were late, each would send dozens of lines.
3. **A shard with under eight matches** stopped at five, unless they came in clumps. It now gives them all.

| the model, 100 searches each: lines; in one round | before | with the first change |
| --- | --- | --- |
| 100 hosts, 2 matches a second | 2,946; 95% | 3,015; 100% |
| 10 hosts, 4 a second | 3,595; 86% | 3,801; 100% |
| one host, 20 a second | 9,379; 0 | 10,212; 74% |
| one host, 300 a second | 3,262; 6% | 3,340; 21% |
| 100 hosts, 300 a second for the last 40 s | 7,001; 100% | 8,833; 100% |

The last row is the price. The model ignores a shard's 110 KB, so a busy host's page still takes two rounds.

On four overloaded cores, the three changes took second rounds from 38% of 131 jobs to 18% of 227, of which 35 were busy. Those runs had different lines, and 100 and 300 senders.
With eight cores for the nodes, they were 6% of 307 jobs, and later 3% of 249. We expected full shards to add only the 5% that ask for one host, but [480 machines had 18%](stragglers-and-lulls.md). The old code was not run there. [It had given 25%](six-hundred-shards.md) on a like cluster.

## Exports

The merging goroutine took 2.3 µs a line: a third to expand frames, and a fifth to sort all shards each time that one needed credit.
Expanding in the readers and a quicker sort made that 1.5, and sorting only as far as the credit goes 1.3. Each is one profile, on a crowded machine.
The writer takes as long. The export's rate did not change there, since the nodes took 10 µs a line on the same four cores.

## The goals, on one machine

36 nodes, control, a second gateway for 1,200 live lines a second and the rig's switch shared eight cores. The measured gateway and its clients had four. The machine was busy.
There were 600 shards of 3,600 container lines, relays, TLS, a round trip of 2 ms, and 1% of requests stalling. Each row is three runs.
A run of jobs has 43 to 69 of them, at 4 a second, so its p99 is its slowest. Calm, their p50 was 133, 112 and 113 ms, and their p99 553, 287 and 204. Tests shared the gateway's cores at the start.

| work | result | goal |
| --- | --- | --- |
| jobs beside 20 exports that run flat out | all complete; p99 677, 656, 636 ms, or 1.2, 2.3 and 3.1 times calm | 2 times: **missed** |
| jobs beside 100 tails | all complete; p50 108, 121, 122 ms, or 0.8 to 1.1 times calm | 1.5 times: met |
| 200 tails on 1,000 shards of 73 lines | all began in 5 to 7 s, with no gap or missing shard. The 18 that were counted had as many lines as they should. The gateway peaked at 541 MiB | met |
| a sorted export of 2 million lines to `curl`, in thousands a second | 734, 701, 672 | 1,000: **missed** |
| the same, with a round trip of 20 ms | 412, 421, 410 | 500: **missed** |
| the same, beside two jobs a second | 635, 713, 598 | 500: met |
| the gateway's peak | 350 MiB after one export, and 814 after the 20 and all the rest | 1 GB: met |

In the first export row the nodes and the switch used over six of their eight cores, the gateway 2.2, and `curl` 0.8 of its one thread. Piped into `wc`, it gave 392 to 422.
The nodes cannot yield to each other's searches on shared cores, which may be part of the first miss.
