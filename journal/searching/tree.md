# Relays between machines

**Decision.** From 30 nodes up, a gateway reaches each *sector* of about 1.25√N nodes through one of them. A sector lies in one zone.
The relay decodes nothing and decides nothing, and holds a reply for 4 ms at most. A small cluster's sectors have one node each, so there is one path.

Nodes on separate machines now use relays only [from 96 up](early-start.md).

## The problem

[The first relays](relay.md) served only nodes that shared a machine. With one node to a machine, 600 nodes had a p50 of 106 ms and a p99 of 490.
A bare program that imitates our job took 160 ms when flat and 72 through 20 relays, so the gateway's packets were enough to explain that.

## The options

The first four rows are from that bare program, on 600 machines. The rest were only reasoned about.

| option | outcome |
| --- | --- |
| flat | p50 151 to 164 ms, p99 472 to 1,153 |
| one request for a group's three shards | p50 79 to 92, p99 244 to 401: one core does three shards of a costly job |
| relays that hedge, and reply once | p50 64 to 69, but a p99 of 670 to 1,203 with pausing nodes, against 202 to 206 |
| **20 relays that only bundle** | p50 70 to 74, p99 138 and 175 (and one run with a stalled gateway) |
| sectors across zones | A relay in a cut zone would hide healthy nodes. Within a zone it hides only nodes that are cut off too |
| a fixed relay for each gateway | A slow relay makes its whole sector look equally slow, so nothing points at it. One that is drawn each second from the quickest third is judged mostly while it does not relay |
| one relay for all gateways | Acknowledgements would ride on other packets, but one core would carry 3,000 packets a second |

## What we measured

42 one-core virtual machines in 6 sectors, two gateways, TLS, a 2 ms round trip, 3.6 million plain lines a shard, and 1% of requests stalling.
"Flat" is the same code, of about `ba4d026`, with `minNodes` raised. Each row is one run of 25 to 37 s. The machines differ in speed, and share hosts.

| | p50, p99 ms | complete | packets a second in: gateway, node |
| --- | --- | --- | --- |
| 20 jobs/s, flat | 86, 712 | 100% | |
| 20 jobs/s, relays | 90, 667 | 100% | 1,570, 190 in an earlier run |
| 50 jobs/s, flat | 241, over 2,000 | 87% | 4,400, 300 |
| 50 jobs/s, relays, while some members were profiled | 465, over 2,000 | 86% | 2,500, 430 |
| 50 jobs/s, relays, three minutes earlier | 137, 858 | 99.95% | 2,080, 370 |
| the bare program, 50 jobs/s | 23 to 24, 81 to 92 | 100% | |

The packets include writes and clients. **So at this size relays save two fifths of a gateway's packets, add two fifths to a node's, and gain no time.**
They may lose where nodes are nearly full. The nodes' processors were the limit: a job cost each about 8 ms, three quarters of it in the count and
4% in the transport, and the slowest machines were 75% busy. The gain must come at sizes where the gateway is the limit, and we have not yet shown it there with the product.
We kept the threshold at 30 nodes because the times were level below saturation, and because it lets a 30-node fault run cover the code.

At 20 jobs a second, 99.5% were complete through a zone cut, and 97% through a cut of the controller's zone, against 99.7% before any fault.
From 10 s after each of five returns, the p50 and p99 were no worse than before, but for a p50 of 153 against 150 ms. The answers of these runs were not compared with the logs.

## Packets

A job costs a node a request and a reply, a barrier's two packets as asker and two as peer, and acknowledgements: about 5 each way when flat.
Those barriers remain. A progress report is sent only after 8 ms, and shares the relay's bundles.

- Behind relays, a gateway's own links carry only hedges, so pings would have been 400 a second on 600 nodes, more than its searches' requests.
  A link with nothing overdue is now pinged after about 5 s, and a relay's after 16. These counts are arithmetic.
- A relay drops a `Cancel` whose reply it has already passed on, and a gateway does not decode a relayed reply whose search has ended.
- A bundle leaves at once with its search's last reply. Before, it waited for every search of that gateway. The waits of 4 and 1 ms were not compared with others.

## What went wrong

The draw of a relay first depended on the clock's absolute reading, which differs between two runs of one simulated seed. It now uses a counter.

Half of the simulation's seeds have sectors of two. It found a relay that mixes up its gateways within 131 seeds, and hedges that trust a relay within 67.
It missed a relay that mixes up searches, in 1,500, probably because a simulated gateway runs one search at a time. That bug is not kept.
