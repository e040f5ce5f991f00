# Why jobs were refused beside idle machines

**Finding.** At each moment one group of three set the limit, and admission was right about it. **Decisions.** A standing queue gives one turn in four to the earliest
cheap search. An overload's size is judged over two seconds. A busy node batches its barriers. Gateways count refusals by reason, and nodes their work by shard.

## The evidence

[On 30 machines](../testing/thirty-machines.md), jobs were refused from about 330 a second, while the median machine was 70% busy. The load tool keeps each job's critical path,
which names the node and shard that it waited for, with that request's processor time and the whole job's. These are from that run's records.

| jobs/s | the group that most jobs waited for | its share of them | their wait in its queue, ms |
| --- | --- | --- | --- |
| 300 | nodes 6, 16 and 26 for 3 s, and then 7, 17 and 27 for 3 s | 60 to 90% meanwhile | 110 to 160 |
| 400 | nodes 7, 17 and 27, throughout | nearly all | 210 to 280 |
| 500 | the same | nearly all | 200 to 300 |
| 500, two minutes before | nodes 1, 11 and 21 | nearly all | |

So the other 27 machines never mattered. Two things used up a group's room. These are medians of a request's processor time, over the mean shard's for the same job.
A request is on the path because it was slow, so all are somewhat high.

| the request | its cost |
| --- | --- |
| on its first replica, on the group's quickest machine | 0.9 to 1.1 |
| the same, on its slowest | 1.2 to 1.7 |
| moved to a replica that has been taking a share | 1.1 to 1.6 |
| moved to one that is seldom asked | 1.8 to 2.9 |

A slow machine has only two fellows, and each search that it gives them costs up to twice as much there. The slow machine changed within seconds, and hosts took up to a core from a guest.
Seals and merges were not recorded, so we cannot say how much of that slowness was theirs.

### A second run, with the new metrics

Jobs had become cheaper, and 420 a second were all complete. These are means over 12 to 20 s, in cores of two.

| load | machines | idle | stolen | the node | the kernel and its tunnel | a request's wait, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 500 a second | the limiting group | 0.13 | 0.10 to 0.13 | 1.40 to 1.49 | 0.3 | 102 to 133 |
| | the least busy group | 0.63 to 0.68 | 0.01 to 0.09 | 0.97 to 1.12 | 0.25 | 8 |
| 350, a zone cut | the limiting pair | 0.24, 0.20 | 0.06, 0.64 | 1.47, 0.99 | 0.2 | 83, 105 |
| | the least busy pair | 0.87, 0.79 | 0.01 | 0.95, 0.99 | 0.2 | 8, 9 |

- **A machine that uses 1.7 cores can be full.** Look at its idle time.
- **Merges were not the limit.** No merge ended on the limiting machines meanwhile.
- **A replica's cost follows its share:** about 4 ms a request at 10 a second, 3 at 30, 2.3 at 80 and 1.7 for the whole shard. The caches that we looked at were full.
- **The calm p99 is cold replicas too.** About two in three of the slowest 36 jobs at 50 a second ended on a hedge or a move. A substring or an expression took up to 96 ms of processor time there, against 6 on the mean shard.
  On one machine, 29% of such a request was reading vocabularies, and 21% system calls. Caching the lists of words later made no clear difference. [Later work](cold-replicas.md) fixed part of it.

### Wrong guesses

- **Stalls, barriers or the window hold the limit down.** Barriers were under 1 ms of those paths, and the network 6 to 13.
- **A full node stands partly idle.** Three nodes of two cores, offered 1,500 jobs a second, used 1.97 to 1.99 cores each.
- **Moves between equal machines waste much.** There they added 6% to a job's cost. With moves switched off, 59% were whole and not 66%, and beside a spinning process the p99 was 436 ms and not 210.
- **Ranking by slowness swings whole shards,** since a busy group is always later than the fleet. In the model, leaving it out changed nothing clear. Nor did leaving out the cost of requests in flight.
- **Queued requests should report, so that stalls can be hedged at once.** In the model that halved the hedges, and left the p99 as it was.
- **Quicker balancing.** More weight for the last report moved up to twice as many searches, and the p99 was no better.

## The order in a busy queue

A search dropped a class after 4 ms, and then waited until no newer one was left, or until it was late, at 333 ms. Those were the slowest jobs.
The model's `measured` scenes take the round trips, the spread of costs and the price of a cold replica from the run above. Each cell has the p50 and p99 in ms, over four seeds at 62% of the slowest group's speeds.
The last column is one seed of 200 groups at 80%, with a wider spread of costs. The options were switches in a working copy.

| | uneven machines | one of each group halves its speed | 200 groups |
| --- | --- | --- | --- |
| before | 23, 229 | 38, 370 | 82, 467 |
| a class is a handicap of 16 or 64 ms, in every turn | 30, 152 | 50, 266 | 126, 505 |
| late after 32 or 128 ms, in three turns of four | 27, 154 | 49, 278 | 115, 533 |
| that, only while the backlog is under 60 ms | 28, 172 | 47, 379 | 94, 495 |
| **the earliest cheap search, in one turn of four** | 26, 189 | 42, 320 | 84, 450 |

The handicap left quick searches no turn at all beside four unexpectedly costly ones, and 132 of 5,650 were refused. Three turns in four gain most on 30 machines,
but a large fleet always has a busy group, so there they raise the median by 40% and gain nothing.

On three real nodes of one core, the order changed every second within one run, so that all shared the machine's noise. Each cell has 3,400 jobs, and the p99 and p99.9 in ms.
One turn in four then had the same 32 and 128 ms as three.

| nodes busy | before | one turn in four | three |
| --- | --- | --- | --- |
| 73% | 137, 294 | 139, 255 | 94, 128 |
| 87% | 447, 582 | 310, 372 | 292, 447 |

## Small overloads and large ones

An overload was severe if half of the last 32 searches had been refused. But when patience is cut, all that arrive behind the old queue are refused, however small the overload.
And in a large one, dozens start in a row. So at 400 a second, searches were refused while all kept their lists, and at 500 lists were still left out now and then.
Callers with nothing running were also counted apart, and lost their lists in any flood. It is now 15% of all searches of the tier, over 2 s. In the model, over six seeds:

| | before | after |
| --- | --- | --- |
| 3 times the capacity, a zone down: whole, of capacity | 85 to 98% | 93 to 110% |
| 1.5 times: the same | 77 to 99% | 90 to 103% |
| 1.1 times: refused; without lists | 1,259; 4,667 | 835; 6,785 |

The runs after also had the order of three turns in four, which alone made no clear difference to these. With 25% over half a second, only 60 to 78% were whole at 1.5 times.

Leaving out lists only after a wait of 143 ms, in place of 50 or 100, kept 30% more of them in some scenes. But at 1.1 times it refused 1,295, so it was not kept.

## Fewer packets on a busy node

From 50 to 500 jobs a second, the time outside the node's process grew by about 0.5 ms a job, and its own sockets took another 7% of its time. Most requests had a barrier to themselves.
A request that would queue anyway loses little by waiting for others first. So from a backlog of 8 ms, arrivals are gathered for up to 12 ms. A report of progress then also waits, while its search has had under 4 ms.

Two real nodes of one core, with the third dead, switched that on and off every 2 s. Each cell is without it, and with it.

| nodes busy | packets a request | barriers a request | jobs' p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 88% | 6.3, 5.3 | 0.74, 0.57 | 20, 24 | 482, 289 |
| 97% | 5.4, 3.8 | 0.60, 0.34 | 112, 109 | 446, 460 |

Packets are cheap on loopback, and the processor time did not change. We expect about 4% more capacity on tunnelled machines, and have not measured it.

At first costly requests waited too. `overload-search-nodes`, whose requests are costly, then served 62, 70, 94 and 79% of its capacity, against 100, 90, 94 and 76% with no waiting.
That may be noise, since the capacity that it measured ranged from 27 to 44 a second. But they have nothing to gain, so they no longer wait. Two more runs gave 115 and 97%.

## Background work

Three real nodes of two cores took 400 jobs a second, beside five times their usual lines. Jobs are sorted by what any node was doing when they began. Only the last 40 s of 90 count, since other work swamped the machine before.

| | jobs | p50 ms | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| nothing | 3,908 | 4.8 | 32 | 54 |
| a collection | 611 | 6.1 | 56 | 74 |
| a seal | 4,344 | 6.4 | 54 | 101 |
| a merge | 4,927 | 7.9 | 84 | 217 |
| the second after a merge | 2,210 | 5.9 | 40 | 63 |

So merges do reach the tail, and a new segment's cold cache hardly does. Replicas are out of step: the ten merges ended at least 3 s apart on different nodes. Nothing was changed. Two options were only reasoned about, and one like the first was [built later](cold-replicas.md#background-work).

- **A twentieth of a busy processor for a merge, in place of a fifth.** That frees 2.5% of a group. But the merge then holds its memory, and keeps the heap's budget small, for four times as long.
- **Putting merges off.** Half an hour already has up to 20 sources, and from 32 a search counts as long. That leaves room to skip one merge, once.
  It would raise `overload-ingest-nodes`, whose first merges fall in its flood and took 22 to 38% of the core, but not what a node can take for long.
