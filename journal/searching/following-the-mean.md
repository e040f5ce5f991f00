# Why a lost zone cost two thirds of the capacity

**Decision.** The [shares](balance.md) stay as they are. We suspected them, and were wrong: lifting their cap gains nothing. The fleet's limit was one shard whose two survivors were both robbed, and each job had become dearer.

## The problem

With a zone down, [477 machines](../testing/where-the-time-goes.md) completed 200 jobs a second, against 546 with all zones up. Two thirds of the machines should keep 365. The mean machine was 31% idle.
A first replica gives each fellow at most half of a shard's searches. So our guess was that load could not leave a robbed machine.

## What the records show

**One shard gave 26% of all last answers, and both of its survivors were full.** The next shard gave 4%.

| shard 92's machine | stolen | busy | idle | idle at 50 jobs a second | replicas |
| --- | --- | --- | --- | --- | --- |
| the first | 54% | 40% | 4% | 8% | 4, after a repair |
| the second | 41% | 52% | 5% | 14% | 3 |

No division of searches helps that shard. [The best division](../cluster/six-peers.md#the-limit-of-each-layout) had seemed to use every machine, since it left out what a machine must do without any search of its own:
ingest, merges, and the barriers of its peers. On a machine with half of its time stolen, those leave almost nothing. Admission was right to refuse, since neither replica had room.

**A job also cost 1.9 ms on the mean shard, in place of 1.35.** That was not cold caches. The first round of a query that was asked several times a second grew dearer with the time since the zone fell, at any load.

| CPU-ms on the typical shard | all zones up, for 120 s | 35 s after | 120 s after |
| --- | --- | --- | --- |
| `level=error` and `status>=500` | 1.0 | 1.7 | 2.5 |
| the empty query | 2.7 | 4.6 | 7.3 |
| a rare ID | 0.7 | 0.7 | 0.7 |

It follows the number of matching lines. The suspect is the count's work on diverted batches, which pile up in the range. This entry does not trace it.

## The model

`BenchmarkHostedFleet` in `internal/read/serve` drives the real admission, scatter and node's queue, with eight gateways. Nodes have two processors, six peers, relays, barriers, remembered queries and 1% of stalls.
Hosts take machines away in spells, by the fleet's spread of stolen time. It has no later rounds, trains or arbiters. Calm runs have 477 nodes, and loaded ones 120, since they are slow.

| | the fleet | the model |
| --- | --- | --- |
| calm, only hedges: p50, p99 ms | 71 to 76, 323 to 428 | 78, 287 |
| calm, with standbys | 69 to 75, 194 to 328 | 67, 125 |
| then half, 90% and the last shard have answered | 19, 30, 55 | 20, 29, 51 |
| the 5% of machines most often last: their share | 36% | 35% |
| all zones up: jobs a second | 546 | 617 |
| a zone down | 200, or 0.37 of that | 254, or 0.41 |

So it flatters the p99 and the capacity. **It did not predict the 200.** The spells were fitted to the calm rows, and the two causes above were put in by hand, once we had found them. Each costs this much, over three seeds:

| a zone down, offered 500 | jobs a second | the mean machine is idle | with uncapped shares |
| --- | --- | --- | --- |
| machines as they are drawn | 370, or 0.60 of all zones' | 9% | 370 |
| popular queries cost 2.5 times as much | 323 | 9% | 325 |
| shard 92's two machines | 275 | 23% | 278 |
| both | 254 | 20% | 253 |

So with ordinary luck, today's shares already follow the mean machine. On the robbed pair, packets were over half of the work, and searches of other shards were under 2% of the requests once the cap was lifted.

## What was not kept

| option | result |
| --- | --- |
| No cap, and twice the gain (`rivals/uncapped-shares.patch`) | the last column above. With all zones up it served 605 in place of 617. On [24 real nodes](races.md#on-real-processes) in a rush it served 1,153 to 1,368, against 1,064 to 1,366 |
| Four or eight times the gain, from a smaller difference | up to 5% more with a zone down, within chance. With all zones up it moved a quarter of the searches, and the p50 rose from 85 to 96 ms |
| Nodes report their stolen time, which counts as 8 to 20 ms of backlog for each unit, and keeps them from relaying | 2 to 5 ms off a job, and up to 4% more capacity, for moving a fifth of the searches and a new field |
| Equal filters go to the same replica, by a hash | nothing, as [once before](sick-machines.md) |
| Admission goes by a shard's least busy replica, or keeps its full limit in a severe overload | 1 to 5% more served, and admitted jobs wait 30 to 100 ms longer |

The third and fourth are in `rivals/tied-lag-and-hash.patch`. All but the first row rest on two seeds, and the pair's ingest had not been fitted yet.

## What stands in the way

500 jobs a second with a zone down is a miss. In the model, ordinary machines are full at 370, at 2.3 ms for a job and shard. So the goal needs that cost under 1.7 ms, and no routing can give it.

A robbed pair needs a third replica on a sound machine, or fewer barriers to answer. About one machine in 20 had a third of its time stolen, so a fleet of 477 shards has about one such pair.
