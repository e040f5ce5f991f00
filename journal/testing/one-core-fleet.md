# 600 nodes, one to a machine

**Decision.** This run, at `ca9faab`, was the headline until [a later one](container-fleet.md), although it missed most of its goals. The earlier one shared machines, and repeated its queries.
Relays stay. The next work is on what a count costs a node, and on why a busy fleet stays partial. Every figure here is from a single run.

## Against the first engine

`b2e3646` ran on the same kind of machines, on another day, with 3.2 million lines a shard and an older mix of queries. So this is no controlled comparison.

| | `b2e3646` | `ca9faab` |
| --- | --- | --- |
| 50 jobs/s: p50, p99 ms | 106, 490 | 145, 900 |
| 200 jobs/s, complete | 80% | 0% |
| a zone cut; a zone without power | all complete | 51%; 48% |
| the controller's zone cut | 27% | 4%; 92% at 20 jobs/s |
| acknowledgement p99 in a burst, ms | 230 to 290 | 115 |
| a gateway's peak, MB | 1,200 | 690 |

**Searching plain lines on one core got worse.** The first engine kept them decoded in a cache. [The present one](../storage/engine.md) reads them for each query, which is what
lets it serve other shapes and longer ranges. We chose 50 jobs a second for the faults because 99.97% were complete when calm. That left no room for losing a third of the nodes,
so those rows measure overload more than failover. The controller's cut also began when only 30% were complete. We added one cut at 20 jobs a second afterwards.

## Relays gain at this size

At 42 nodes [they gained no time](../searching/tree.md#what-we-measured). Here the gateways were restarted without relays, and then with them, with the same nodes.

| | p50, p99 ms | complete | ack p99 ms | packets a second in: gateway, node |
| --- | --- | --- | --- | --- |
| flat, 45 s | 174, over 2,000 | 95.5% | 84 | 8,350, 285 |
| relays, 39 s | 152, 1,064 | 100% | 44 | 3,820, 356 |

The flat stretch began 23 s after a burst, so merges may have cost it something. The packets are the firm result.

## The profiles

They cover 10 s of the whole page at 50 jobs a second, on 30 nodes and the 9 gateways. The nodes' processes used half a core each. The indented shares overlap.

| a node's CPU | |
| --- | --- |
| counts: the histogram, and the values of two fields | 77% |
| &emsp;matching the filter, over all parts of a job | 42% |
| &emsp;`preadv2`, likewise | 20% |
| &emsp;tallying | 19% |
| the transport | 5% |
| field names | 3% |
| replication | 3% |
| finding the newest 500 lines | 2.5% |

A gateway used 1.4 of its 8 cores: 24% for ingest, 20% for reading from nodes, 17% for searches, and 21% in the scheduler. Gateways are not the limit.

## What the records show

1. **Costly jobs hold up the middling ones.** At 20 jobs a second the median machine was 27% busy, yet the p99 was 1.8 s. We listed the jobs around the three worst seconds.
   Each had a pasted query of common words near its start, such as `service:tracking level:info in 48`. Histograms of `*` that came just after took 1.2 s or more, while rare IDs
   and traces often passed in 0.1 to 0.4. On the idle cluster that query's count took 46 ms on the median shard, and 345 on the slowest. A job waits for the slowest of 600.
2. **The fleet stays partial while few machines are full.** After the controller's cut had healed, 35% of jobs were complete, but the median machine was 49% busy and the busiest 67%.
   After the overload the figures were 23%, 47% and 87%. So mean CPU does not explain it. With a zone cut, the busiest were at 82 to 85%.
3. **Many shards are listed as missing at once.** After the losses of all power, 465 of 1,039 logged partial answers lacked over 100 shards, while about a quarter lacked only one or two.
   The same few shards recur as slow, in groups: 22, 222 and 422 were each in about a quarter of one stretch's entries. We have not shown whether they caused the others to be listed.
4. **Past outages still make counts dearer.** A job took 618 shard requests before the losses of all power, and about 1,075 from then to the end, over two minutes later.
   In a traced count of `*` on the idle cluster, all 600 shards had a second round, and the count took 760 ms. Faults of one zone did not have this effect.
5. **Six jobs in ten finish in one round** when calm. The rest mostly ask a few dozen shards again.
6. **The late replies coincide with a late network.** Those after the losses of power fall in the same seconds as bare pings of up to 5 s, probably from 9 gateways dialling 600 nodes at once.

We kept only each log's last 600 KB. The gateways' warnings about unreachable members filled that, so their entries from before the first loss of all power are gone.

## What to try next

None of these has been tried.

1. Reproduce 2 and 3 on a small cluster: overload it for 20 s, and watch each node's queue and which replica each gateway picks. The suspects are shards that move off a slow node and
   double another's work, and a queue that shares time among jobs which then all miss their deadlines. Finishing the oldest, or refusing sooner, would tell the second apart.
2. Make sure that a page whose merge waits for one shard lists only that shard as missing.
3. Make counts cheaper: match once for the histogram and both lists of values, remember a sealed segment's matches for a repeated filter, and read in larger pieces or map the file.
4. Settle diverted batches in the background, so that counts return to one round.
5. Spread out a gateway's dials when many nodes return.
6. Repeat the run with two cores a node, and profile a calm minute and a recovery too.

## The check

We meant to check every answer. A fifth of the jobs, without substrings and expressions, had finished in only 4 of 18 parts after six minutes on 144 cores.
A 3% sample took about two minutes on the 600 nodes' machines, and that is what the result rests on. We had expected much less, from timing one early part.
But early lines lie in few jobs' ranges, and the parts that hold a burst have three times the lines.

## Every phase

The machines were those of [the later run](container-fleet.md#method), and the lines were plain. "2 s" means that the percentile falls on a job that was not complete.

| phase | jobs/s | s | p50 ms | p99 ms | complete | hedges | ack p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the bare fan-out, twice | 50 | 15 | 56, 54 | 128, 139 | 100% | 2.0, 1.8% | |
| **calm** | 50 | 60 | **145** | **900** | **99.97%** | 1.6% | 37 |
| the whole page, with field names and values | 50 | 60 | 2 s | 2 s | 17% | 5.0% | 51 |
| calm | 20 | 60 | 128 | 1,843 | 99.2% | 1.9% | 35 |
| overload; 43% are refused as busy | 200 | 20 | 2 s | 2 s | 0% | 8.0% | 99 |
| from 5 s after that | 50 | 15 | 2 s | 2 s | 23% | 4.4% | 39 |
| 3.6 million lines a second, before it has recovered | 50 | 30 | 2 s | 2 s | 31% | 5.0% | 114 |
| calm, with gateways built without relays | 50 | 45 | 174 | 2 s | 95.5% | 1.4% | 84 |
| calm, with relays again | 50 | 39 | 152 | 1,064 | 100% | 1.7% | 44 |
| a zone cut off | 50 | 38 | 1,806 | 2 s | 51% | 4.6% | 60 |
| after | 50 | 30 | 227 | 2 s | 94% | 1.9% | 50 |
| a zone without power | 50 | 18 | 2 s | 2 s | 48% | 5.3% | 58 |
| after | 50 | 27 | 1,569 | 2 s | 58% | 2.5% | 46 |
| the controller's zone cut off | 50 | 45 | 2 s | 2 s | 4% | 5.9% | 60 |
| after | 50 | 37 | 2 s | 2 s | 35% | 4.5% | 38 |
| after every node loses power | 50 | 61 | 2 s | 2 s | 40% | 2.8% | 46 |
| after every node loses power again | 50 | 24 | 1,625 | 2 s | 57% | 2.3% | 61 |
| calm | 20 | 18 | 184 | 1,571 | 100% | 1.4% | 42 |
| 3.6 million lines a second | 20 | 25 | 289 | 2 s | 97.6% | 1.5% | 115 |
| the controller's zone cut off | 20 | 37 | 415 | 2 s | 92% | 2.6% | 56 |

**Nothing is lost.** Every ingest request is acknowledged, the slowest after 13 s, when no node has power. At the end the cluster counts 3,285,524,158 lines, exactly the number sent.
A 3% sample of the jobs, without substrings and expressions, is compared with those lines made again from the seed: 1,055 jobs, about half of them complete.
None of their 2,173 checked answers is wrong. The other jobs are checked only for order, range, length and naming every shard.

**Deadlines.** 424 of the 38,225 jobs end over 250 ms late, and 271 of those have no reply after 3 s. All but 19 fall in the seconds when all nodes come back,
and a bare ping to a gateway then takes up to 5 s too. The 19 are in the overload.

**Resources.** When calm at 50 jobs a second, the median node uses 0.31 cores, and its machine 0.42. A gateway uses 1.0, and its machine 1.8.
Relays cut the packets that a gateway receives from 8,300 a second to 3,800, writes included. The peak memory in these phases is 770 MB for a node and 690 MB for a gateway.
The history loads at 9.7 million lines a second.
