# Dividing a shard's searches among uneven machines

**Decision.** A shard's first replica gives each fellow a share of its searches, by the ratio of their usual backlogs. A busy group hedges later.
Just past capacity, no queue is left standing at a gateway. The code is `internal/read/scatter/balance.go` and `internal/read/admit/excess.go`.

## The problem

On 30 machines of 2 cores, at 500 jobs a second, 40% of jobs were complete. The median machine used 1.2 cores, and three were saturated.
Admitted jobs waited 250 ms at the gateway and 340 ms at a node. Two guesses about that run were wrong.

- **That load did not move.** The three machines were one group. One had 0.54 cores stolen, and its fellows did take its work. But together they used 4.9 cores, where other groups used 3.5.
  We do not know how much of that was slower processors. The model shows two other causes, below.
- **That clients moved busy jobs between gateways,** since the slowest 1% spent 1.3 s "outside". The report counted a job without field lists as 2 s, and called the difference outside. It now divides the real wait.

Each search went to the replica with the shortest last report, with 30 ms in favour of the first. In a busy group, reports differ by more than that by chance. So all three shards
visited all three nodes, on cold caches. And a busy group is later than the fleet in every search, so 10 to 20% of its rounds were hedged. Each made the group busier, which caused more of both.

## The options

The model is `internal/read/serve/fleet_balance_test.go`: the real admission, scatter and queue, on 30 nodes that differ by up to two times, with 1% of stalls.
A search costs up to twice as much on a replica that is seldom asked. Load is a share of the sum of the slowest group's speeds, so 85% is over 90% busy.
Each cell pools four seeds, and has the p50 and p99 in ms, and the share that was refused or lost its lists. Chance moves a p99 by a tenth, and a share by some points.
The options were switches in a working copy, and only the last was committed.

| 85%, 9 gateways | one node of each group halves its speed | each merges in turn |
| --- | --- | --- |
| before | 149, 835, 12% | 162, 898, 10% |
| later hedges alone | 116, 825, 10% | 95, 891, 13% |
| a margin that grows with the queue, alone | 120, 810, 11% | 172, 841, 5% |
| shares and later hedges, with the last report at full weight | 113, 845, 16% | 95, 840, 12% |
| shares, ignoring the last report | 119, 850, 11% | 104, 789, 4% |
| shares, the margin, and a third of the last report | 100, 715, 6% | 101, 664, 2% |
| **those, and later hedges** | 85, 676, 1.5% | 68, 533, 0.2% |

So no part does much alone. With equal machines at 75%, the p99 fell from 433 to 321 ms. At 15%, at 65% beside slowed nodes, and at 70% with a zone dead, the change was within chance.
On 200 groups at 80%, one run went from 119 and 622 ms to 85 and 492, with none refused either way.

- **Twice the gain, or twice the weight for the last report,** moved half as many searches again, and was no better. An average over 3 s was no better either.
- **Hedges that wait for 1, 2, 4 or 8 usual backlogs.** One gained little, and 2 and 4 were level. It is 3, up to 200 ms, unless the node is silent.
- **Taking the backlog out of a node's slowness** changed nothing.
- **Choosing the share by a hash of the query** was built first. But one popular query would then move as a whole, and [a hash had gained nothing](sick-machines.md) for a dead node's searches.
  A fixed sequence of positions replaced it, without a comparison. Moving the kinds of job that lose least was not tried.

**The model may overstate a cold cache.** On three real nodes that were taking lines, a job cost 13.4, 17.0 and 15.1 ms of processor time when shards kept to their first replicas,
and 14.6 and 15.6 when they were spread equally, in alternate runs of 25 s. So a lasting share costs less than the noise, while three replicas fit in memory. A node's first jobs did cost nearly twice as much.

## Past capacity

Only refusals shortened a search's patience, and lists were left out after three quarters of it. Where that spared the refusals, the queue stood at 375 ms.
Now waits of over a fifth of the patience count too. After 0.75 s of them, patience is halved, and a search that has queued leaves out its lists.
The limit on cheap searches' backlog fell from 160 to 120 ms, and a node's own limit in step. Costly searches' limits are as before.

| at 110% of capacity | before: p50, p99 ms; refused | after |
| --- | --- | --- |
| 3 nodes | 464, 873; 2 | 177, 551; 0 |
| 30 nodes, 2 gateways | 442, 1,084; 305 | 212, 697; 264 |

The price is lists: on 3 nodes 34% of searches lost theirs, against 26%. Beside slowed nodes at 85%, 5.6% were refused or lost them, against 4.7% in the run just before.

- A lower limit alone, even 70 ms, left a p50 of over 300 ms. A larger target for the window changed nothing.
- Cutting patience to a fifth at once refused 225 searches on 3 nodes, which leaving out lists would have served.
- Before the node's limit was lowered, the test of a flood with a zone down failed, with 3 partial answers. Over 20 seeds there were 3 in 38,000 before and 2 after, so that risk remains. The p50 fell from 421 to 385 ms.

## On real processes

Three nodes of one core, two gateways, 3.6 million container lines a shard, 1% of stalls, no ingest and no TLS. A spinning process took half of one node's core.
Each cell has two runs of 5 to 7 s, with the same jobs before and after. The first run after lacked the node's lower limit. The machine's speed drifted by a fifth.

| jobs a second | before: p99 ms | after | before: refused | after |
| --- | --- | --- | --- | --- |
| 50, with no spinner | 53, 45 | 45, 35 | 0 | 0 |
| 130 | 118, 95 | 113, 125 | 0 | 0 |
| 170 | 397, 386 | 315, 278 | 0 | 0 |
| 260, of those served | 983, 1,003 | 654, 661 | 27, 27% | 14, 15% |
| 330, of those served | 967, 945 | 623, 637 | 35, 33% | 19, 33% |
| 130, with a node dead and no spinner | 412, 333 | 152, 375 | 0 | 0 |

Three more pairs compared the shares and hedges alone. At 260 they refused 0, 0 and 22%, against 14, 11 and 27%. At 170 their p99 was 329, 290 and 246, against 190, 389 and 397.
At 130 it was worse: 164, 143 and 326, against 146, 109 and 118. So the gain is near capacity and past it, and none has been shown well below it. Separate machines have not been run since.
