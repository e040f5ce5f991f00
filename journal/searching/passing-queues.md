# A passing queue holds no search back

**Decision.** A cheap search is admitted by the longest of three backlogs: the mean shard's, the longest that has lasted about a second, and the longest of all less 180 ms. It used to be the longest of all.
A search that a few passing queues turn down waits in them, and the window overlooks the wait that the gate allows. The code is in `internal/read/scatter/slowest.go`.
Trains and equal searches still wait by the longest backlog, as when the fleet measured them.

**In a model of 477 nodes with a zone down, nearly all of 500 jobs a second are now served, against 415. They take longer, and the goal of a p99 of 300 ms is missed.** One machine could not show the gain on real processes.

## The problem

[The fleet](../testing/where-the-time-goes.md) served 395 of 500 jobs a second with a zone down, while its mean machine was 27% idle. Offered 1,000, it served 406.
[The model](following-the-mean.md#the-model) had always filled its machines, unless we gave it a robbed pair. But on this fleet no few machines gave most of the last answers.

## Making the model fail

We added trains, the gathering of arrivals, and the gateway's limit on races. Costs were fitted so that 395 jobs a second leave about a quarter idle. Then we tried causes, with 240 nodes, one seed and 500 offered.

| what makes machines differ | served | idle |
| --- | --- | --- |
| 3% stolen, and light background work | 508 | 11% |
| a wider spread of searches' costs | 508 | 11% |
| processors that differ by 25% | 488 | 13% |
| robbed machines are also slower at all times | 444 | 13% |
| pauses of 60 ms, or of 120, for 1.5% of the time | 503; 450 | 10%; 16% |
| **background work takes 55% of a machine for 250 ms in 4 s, and 30% for 1.5 s in 10** | **378** | **26%** |

So costly queries and trains are not the cause, since they reach all nodes alike. Only passing, local losses of speed leave that much idle.
**We do not know which kind the fleet had.** Only its stolen time was measured. `BenchmarkHostedFleet/unsteady` has some of each, and the lengths of its pauses, collections and seals are guesses.

| a zone down | the fleet | the model, with the old rule |
| --- | --- | --- |
| 500 offered: served, p50 ms, idle | 395, 266, 27% | 415, 305, 21% |
| the 5% most often last: their share, stolen, idle | 39%, 14%, 14% | 38%, 10%, 16% |
| far more offered: served | 406 | 368, at 240 nodes |
| 300 offered: p50, p99 ms | 153, 372 | 153, 542, at 240 nodes and a little more ingest |

## The cause

At any moment, one of hundreds of shards has a passing queue. Shutting the gate does nothing for it: the searches in that queue have been sent, and it drains by itself. Meanwhile all other machines go idle,
and the waiting searches then start in a burst. Once 15% are refused, the overload counts as [severe](rushes.md#the-slowest-group), and the limit halves to 60 ms. The longest queue is seldom that short, so the overload stays severe.

## The options

These have 240 nodes, 500 offered, and one or two seeds. Chance moves the old rule by about 25 jobs a second. The options were switches in a working copy.

| admission goes by | served | p50, p99 ms | |
| --- | --- | --- | --- |
| the longest backlog | 425 | 219, 636 | |
| that, with no halving | 450 | 285, 784 | |
| the mean, and 40% of the longest's excess | 504 | 327, 611 | a robbed group's queue stood at 272 to 342 ms, and five tests failed |
| the mean, and the longest that has lasted | 482 to 504 | 282, 611 | nodes turned down up to 4% |
| those, and 40% of the longest | 503 | 305, 596 | the halved limit still shut the gate in a rush |
| **those, and the longest less 180 ms** | see below | | |

With dearer ingest, the old rule served 397. A limit of 200 ms with no halving then served 476, at a p99 of 867 ms, and going by each shard's least busy replica served 419.

Each later step was measured alone. The last two have 477 nodes.

| step | without | with |
| --- | --- | --- |
| A search waits in a few passing queues that turn it down: refused, in six seeds | 0 to 0.4%, and some in four | none |
| The window overlooks up to 120 ms of backlog: served of 540, in one seed | 504 | 540 |
| 180 ms less, in place of 40%: served of 1,500, in two seeds | 450, 435 | 467, 498 |

| 477 nodes, a zone down | before | after |
| --- | --- | --- |
| 500 offered: refused | 16%, in two seeds | none, in one |
| p50, p99 ms of those served | 326, 709 | 419, 852 |
| the mean machine is idle | 21% | 12% |
| 1,500 offered, as a share of the 540 that it can serve | not run; 368 a second at 240 nodes | 86 and 92%, with none partial |

The committed benchmark then ran both rules on three other fleets of 240 nodes. It offers the whole load from the start.

| offered | before: served, missed; p50, p99 ms; idle | after |
| --- | --- | --- |
| 300 | all; 153, 516; 36% | all; 153, 524; 36% |
| 500 | 411, 18%; 213, 579; 23% | 500, **0.4%**; 300, 672; 13% |
| 1,500 | 397; 264, 599; 26% | 491; 380, 674; 13% |

So 99.9% at 500 a second holds on some fleets and not on others. The two seconds after a rush were not measured at this size.

**The price is time.** A fuller fleet has longer queues. Below the old capacity nothing changes.

### Routing gains little

With the old rule, none of these served over 450. With the new one, at 430 to 500 a second and three seeds or more, each moved the p50 and p99 by about as much as a seed does. None was kept, and `rivals/busy-routing.patch` has them as switches.

| option | result |
| --- | --- |
| A hedge keeps its search's place in the node's queue | 2 to 5% off the p50 in most seeds, for a new field |
| Shares follow the last report, or a window of 300 ms | up to 8% off the p50, and half as many more searches on cold replicas |
| A request leaves a replica at a smaller difference | no gain |
| Hedges do not wait for the fellow's usual backlog, or ignore the shard's debt | no gain |
| Races go to any fellow with half the backlog, at any load | a tenth off the p99 at 450 a second. At 500, two seeds of six fell into refusing 5 to 7% |

The slowest jobs meet a shard whose two survivors are slowed together, and no choice between them helps. So 300 ms needs cheaper jobs or steadier machines.

## A group that is far too slow

The new rule failed `TestAGroupThatIsManyTimesTooSlowCostsOnlyItsOwnShards`, but so did the old one in four seeds of six. Two answers that took just under eight times the usual work by chance [cleared](rushes.md#the-slowest-group) such a node, and searches were then refused.
Needing four answers mended all of twelve seeds, but left a robbed pair excused for longer, and it served 48.6% of its capacity in place of 52.1. Now an answer between six and eight times counts for half. The pair serves 52.2%, and one seed of twelve has one refusal.

## On real processes

`rivals/passing-queues.sh` ran 24 nodes on four shared cores, with a zone dead, 225,000 container lines a shard, and pauses of up to 290 ms. A gateway with each rule took the jobs for 8 s in turn. None of the checked answers was wrong.

| offered | the old rule, in three turns | the new one |
| --- | --- | --- |
| 300: complete | 94, 92, 91% | 92, 99.9, 100% |
| 450: served | 262, 307, 436 | 306, 304, 346 |

Those cores were 2 to 8% idle under both rules, since nodes that share cores take up each other's slack, and other work moved the capacity by half. So this decides nothing. It needs a machine for each node.

An independent test had twelve nodes on four crowded cores, and a zone dead. It offered 60 jobs a second, and for ten seconds 720, of which 257 were served. No admitted job was partial, and from 2 s after the rush all were complete at the calm median.
0.6.0 did the same, and served 420, but its nodes got 2.1 cores against 1.5. So that compares nothing. At 1,500 a second, beside other tests, 12% of jobs passed the client's deadline with no answer.
