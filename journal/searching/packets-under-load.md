# Packets under load

**Decision.** While the nodes are busy, up to six searches leave a gateway as a train, and carry a *leeway* of up to 32 ms. Nodes and relays spend it on sharing barriers and packets. A calm search waits for nothing.
A loaded node's packets for a job fell from about 4.7 to 3.0, and to 2.0 when it is full. **The gain in time is small on loopback, and has not been measured on separate machines.**

## The problem

On [the fleet](../testing/where-the-time-goes.md), each further job cost a machine 2.0 ms, and half of that was not the search. The mean node sent 2,223 packets a second at 500 jobs a second, and received as many. That is 4.4 a job each way.
The tunnels and the node's system calls then took about a quarter of the machine. The tunnels alone cost about 45 µs for each packet sent or received.

Release 0.5.0 already had [trains](gateway-costs.md#trains), which should have paired the jobs. The count says that they shared next to nothing. We found four reasons in the code:

1. **A relay passed requests on whenever its read buffer of 8 KiB ran out.** One job's requests for a sector of 27 are 23 kB. So two jobs' requests for a node never met, nor did a request and its standby. The trains had been measured on sectors of six.
2. **Any other write took the train along.** The requests waited in the connection's own buffer, and each job cancels about 14 hedged requests.
3. **Each reply was flushed by itself,** after the barrier's verdict or a millisecond of work.
4. **Eight gateways' trains each needed a barrier,** unless the node's own backlog was over 8 ms. Most nodes' was not: it is the slowest node that has a queue.

## The count, and the floor

These are the packets that a node sends for a job, counted by lane with a patch that we did not keep. Six nodes in sectors of two served five gateways at 60 jobs a second each, on a Xeon.
The read buffer was cut in proportion to the sectors, and the slowest shard's backlog was set to 80 ms. Each column is one run.

| | 0.5.0 | now | one search at a time needs | trains of three need |
| --- | --- | --- | --- | --- |
| requests that it relays | 0.96 | 0.37 | 1 | 0.33 |
| replies, reports of progress, and bundles | 2.10 | 1.24 | 1, and bundles | 0.33, and bundles |
| barriers that it asks and answers | 1.69 | 0.58 | 2 | 0.41, at 62 barriers a second |
| bare ACKs | 0.70 | 0.36 | 0 | 0 |
| in all, with ingest and pings | 5.50 | 2.60 | 4 | 1.1 |

Bundles are about half of the second row here, since a sector of two shares little. A sector of 27 has a thirteenth as many for each node.
A packet is also one write, one or two reads and one wake-up, so those fall alike. There is no separate message for credit or for a round's end, and cancels are 0.02 a job.

## The design

| step | rule | its longest wait |
| --- | --- | --- |
| the gateway | Searches wait *before* their rounds begin, and the last to be encoded flushes them all. The wait is the leeway | half of the slowest shard's backlog, up to 32 ms |
| the relay, inward | It hands requests on when a read ends with a whole frame, as only a write does, or after 512 KiB | none |
| the node's barrier | Requests begin together, no sooner than half the leeway after the last that did, whichever gateway sent them | 16 ms |
| the node's replies | Requests that came in one packet are answered in one | 16 ms |
| the relay, outward | A bundle leaves with a search's last reply, as before | 16 ms, or 4 for the last two |

The barrier's rule is untouched: it serves only the reads that began before it was sent. Leeway only begins a read later. Hedges, later rounds and costly searches have none.
Two seeds in eleven of the simulation now run every search in a train, and `-trains` makes all do so. Of 1,500 such seeds none failed, and in 219 a barrier waited for company. The four planted bugs of the barrier are still found with it.

## Real processes

`tools/load/shallow` ran 96 nodes with 9,000 container lines a shard, on 16 cores of a quiet AMD EPYC, with TLS, relays, four gateways and 1% of requests stalling. Each cell has three alternating runs.
Packets are all of those on loopback, for a job and shard. The steps last 5 or 6 s, so they include the start of each, and about 130 packets a second that an idle node causes. Every job was complete, and no checked answer was wrong.

**Our first try gained nothing there.** It started trains by the backlog alone. Those nodes were full, but their queue was the kernel's, and they reported none. With 20 cores at 320 jobs a second, it had 4.67, 4.65 and 4.90 packets, against 4.91, 4.76 and 4.82 before.
So a train now also waits 24 ms while three searches are running and 60% of the replies come from machines with no spare time. The first try is the left column, and it has trains only at 400.

| jobs a second | | by the backlog alone | and by spare time |
| --- | --- | --- | --- |
| 160 | packets | 5.07, 5.33, 5.41 | 5.05, 5.11, 4.99 |
| 250 | packets | 4.89, 4.54, 4.69 | **3.15, 3.05, 2.88** |
| | µs on nodes | 637, 641, 629 | 590, 589, 597 |
| | µs on gateways | 99, 101, 95 | 85, 82, 85 |
| | p50, p99 ms | 55, 159; 79, 289; 56, 239 | 55, 208; 57, 261; 61, 280 |
| 400 | packets | 2.67, 2.31, 2.51 | **1.92, 1.99, 1.96** |
| | µs on nodes | 423, 423, 423 | 397, 418, 408 |
| | p50, p99 ms | 157, 527; 185, 392; 159, 359 | 81, 253; 152, 396; 105, 284 |

So 1.7 fewer packets saved a node 45 µs on loopback. By arithmetic, 2.3 fewer each way save a fleet machine 0.2 to 0.3 ms of its 2.0. That is short of the 0.9 that was wanted, and the rest must come from the search.
A job that rides waits about 30 ms longer at the full leeway. On full nodes it got that back in shorter queues.

## Small clusters have no trains

We tried them on `tools/load/pinned`, with one node of three dead and 2.4 million container lines a shard. The three builds ran side by side on the same EPYC, three times, changing cores.

| | no trains | trains | trains with no leeway |
| --- | --- | --- | --- |
| 700 jobs a second: CPU-ms a job | 1.42, 1.34, 1.36 | 1.26, 1.32, 1.26 | 1.33, 1.38, 1.30 |
| its p50 ms | 10, 9, 9 | 21, 28, 15 | 12, 15, 11 |
| served of 2,000 | 1,245, 1,324, 1,315 | 1,275, 1,269, 1,260 | 1,287, 1,299, 1,209 |

They double the median and add no capacity. One gateway's requests already share a full node's barriers. So trains need 32 shards, by `trainFrom`.

## What we left

| idea | why not |
| --- | --- |
| one relay for all gateways in a sector | It shares as much as a train of three, but one machine of two cores would carry 7,000 packets and 44 MB a second |
| pacing barriers inside the replica, while the work starts early | The work starts over if a batch is saved before the barrier. At 10 batches a second, 16 ms would repeat a sixth of it |
| no barrier: each node's reply vouches for its other two shards | It saves the last 0.4 packets. But the gateway would have to judge listings, marks and epochs, which only replicas do now |
| CUBIC or Reno in place of the machines' BBR | We suspected that pacing delays a bundle. Over a tunnel with a 3 ms round trip and the fleet's MTU, all three had a median of 14 ms, on a crowded machine. At an MTU of 1,500, BBR was the quickest |
| fewer pings from gateways that take no lines | They are 3% of a loaded node's packets, by arithmetic |

What remains is set by each gateway's own rate. At 62 jobs a second a train has 2.5 to 3 searches, so half as many gateways of twice the size would save another third.
