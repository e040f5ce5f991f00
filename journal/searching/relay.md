# A relay on each machine

**Decision.** A gateway sends a search to one node of each machine, which hands it on and bundles the replies. Relays have since come to span machines: see [tree.md](tree.md).

## The problem

The first [full-size run](../testing/fleet-run.md) had a p99 of 154 ms, and a tenth of it 49, with the same work for each node.
A bare echo took 28 ms over 590 connections and 7 ms over 59. So the gateway paid about 40 µs for each packet, one
after another, and acknowledgements queued behind its searches.

## The options

| option | outcome |
| --- | --- |
| gateways that only search | p99 128 ms, at `093aee7`. Not enough |
| a second level that merges and hedges | Not built. The merge is [1% of a gateway's time](merge.md#one-level-or-two), and credit, exclusion and hedging would exist twice |
| **a relay that only bundles packets** | `24f115b`, with a switch to turn it off until `763fb1b` |

Any node relays for its machine, on the connection that the gateway already has. It keeps no state but a count of
what is owed. Only a round's first attempt takes it, so whatever goes wrong there, the hedge goes round it.

## The numbers

Each pair ran on one cluster, one after the other, with only the gateways restarted. These are single runs of 15 to 60 s.

| | direct: p50, p99 ms | relayed | ack p99 ms: direct, relayed |
| --- | --- | --- | --- |
| **590 nodes on 43 machines**, at the fleet's depth and rates | 51, 145 | 29, 61 | 64, 29 |
| 60 nodes on 6 machines, likewise | 17.5, 37 | 19.2, 36 (and 51 just after loading) | 12, 12 |
| 60 shallow nodes on one machine, 400 µs a packet at the gateway | 45, 216 | 17 and 18, 42 and 66 | |
| 300 shallow nodes on 8 cores, 40 µs a packet | 38 and 40, 101 and 116 | 46, 124 (and 71, 824 just after loading) | |

So the hop costs about 2 ms, and loses where the nodes' processors are the limit: replies then come too far apart
to share packets. It is used only if it saves 24 packets a search. That is lower than the break-even at 60 nodes suggests,
since the p99 there is no worse, and it lets a 30-node fault run cover the code. With one node a machine there is no relay.

A reply waits 2 ms for its neighbours. On the third rig, 1 ms gave the same median with 9% more packets, and 5 ms cost
3 ms at the median for 1% fewer.

## What went wrong

- **We expected a paused relay to hurt**, since it holds up a dozen shards and makes their nodes look silent. With
  every node paused 1% of the time, the median rose by 3 ms and hedges from 1.2 to 1.6%. The p99 there, 394 ms, is near what
  direct requests had (353) and what the design's model gives for two paused replicas. So there is no separate health check for relays.
- **A node now has two readers**, the relay's and its own. Their last replies could race and leave it looking silent for
  good (`ae752ac`). A model-made review found that by reading.
- **A stalled relay with half of the shards looked like overload**, so nothing was hedged for 0.8 s. That took uneven
  machines: 37 searches in 50 faults. A relay now gets at most two fifths of a search's shards (`7226b27`).
