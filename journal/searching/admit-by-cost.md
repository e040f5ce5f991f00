# Admit by cost

**Decision.** A gateway starts a search only if the slowest shard's backlog leaves the time for a search of its expected cost. Nodes finish late searches first,
and turn down new ones when full. A node that is being searched slows senders once it is 70% busy. [One design for admission](admission.md#the-rules-in-detail) has the rules.
Every limit is a time or a share, so none changes when searches or lines get cheaper.

## The problem

- The window counted searches, and nodes ran cheap ones first. So costly ones that had been admitted starved, and were partial.
- It ignored [one slow group](../storage/fleet-overload.md) on purpose, and a lost zone makes one.
- In a lasting overload, every search waited half a second, to be refused or to start.
- Beside a replay of old logs, three jobs in four were refused, and some were partial.

The model is `internal/read/serve/fleet_model_test.go`, with nodes of one core, whose speeds differ by up to two times. The real runs had three nodes of one core each,
3.6 million container lines a shard, 1% of stalls and no TLS, on a machine that other work shared. They are single runs, and their capacity drifted by a fifth.

## Searches

With one node dead, in seconds 3 to 15 of a flood:

| build | offered, a second | served | partial | served: p50, p99 ms | refused: p50, p99 ms |
| --- | --- | --- | --- | --- | --- |
| before | 300; 350 | 142; 182 | 1; 1 | 586, 896; 583, 864 | 511, 693; 514, 671 |
| the first form, on the same code | 350 | 177 | 0 | 236, 741 | 33, 505 |
| a later one, with cheaper searches, whose capacity was about 250 | 800; 550 | 248; 287 | 0; 0 | 135, 433; 126, 386 | 26, 28; 26, 28 |

So three nodes and one gateway had few partial answers before, and the gain there is in time. The model shows the fleet. Each step below had two seeds or more.
The *crowd* is searches of 100 ms at three times the capacity, through nine gateways, beside cheap ones at 0.3.

| step | effect in the model |
| --- | --- |
| a gate on the slowest backlog, with late searches first | at 3 times the capacity, partial fell to none, and useful work was 95%. The [earlier entry](../storage/fleet-overload.md) had 10% and 54% |
| late costly searches take only one turn in four from cheap ones | cheap searches' p99 beside the crowd fell from 1.5 s to 0.5 or 0.7 |
| costly searches choose a replica by their own tier's backlog, and report at their first turn | they had piled on one replica, and were raced while they waited unheard |
| a full node turns a search down | the crowd's own partial share fell from 33% to 5%. Nine gateways had each taken the same room |
| a silent node is gone if another replica speaks | a cut in overload had left up to 8 shards of a search waiting on the cut nodes, since all were slow |

The last form, in the model of 600 nodes and nine gateways, with one seed:

| load | served, of capacity | without lists | partial | refused |
| --- | --- | --- | --- | --- |
| 3 times the capacity | 96% | 134 of 2,426 | 0 | 5,172 |
| a zone cut, and 2.3 times what the other two can serve, from 200 callers | 104% | 195 of 1,756 | 0 | 2,064 |
| cheap searches beside the crowd | all | 2 of 759 | 0 | 0 |
| the crowd itself | | | **16 of 88** | 217 |

On real nodes, at 50 jobs a second:

| beside the jobs | their p99, ms |
| --- | --- |
| nothing | 35; 28 |
| 20 exports that begin together | 76 over 12 s; in another run, 131 in the first 2 s and 38 after |
| one job in five over 6 hours, on one shard of 43 million plain lines and two cores | 26; 15. The long ones' was 64; 52 |

### What failed, or was guessed wrong

- **Leaving out the field lists in any overload.** They had been a third of a job. By the time of the run they were about a sixth: at 800 jobs a second, 282 were served
  in place of about 245, and almost none was whole. So lists are given up only while that can spare most refusals. The loser is the commit before "Leave out field lists only where that spares refusals".
- **Shortening patience at the first refusals.** Everything behind a queue of half a second was then refused: 126 jobs, for one passing queue at 60% of capacity. An overload must now last 0.75 s.
- **Counting a stream's first rounds.** Twenty exports that began together looked like cheap searches that overran, and got jobs refused for 2 s. They now have no expected cost, count for nothing, and yield after 4 ms.
- **Counting overruns in the cheap searches' backlog.** Four unexpectedly costly searches then got 40 cheap ones of 5,700 refused, against none without.
- **Adding the wait for a first turn to the waiting work.** The wait lags, so shards swung between replicas. Taking the larger of the two raised whole answers from 91% of capacity to 95%.
- **No clear gain:** a limit of 200 ms in place of 160, a higher limit until the first refusal, a floor under the gate's scaling, and withholding a hedge from a node whose backlog exceeds the wait so far.
- **One backlog for all costs** was only reasoned about. Eight long statistics would shut out a search over six hours, though the node would run that first.
- **The window stays.** The nodes' backlogs say nothing of a gateway's processors or of the network. It lost its rule for congestion.

### Many shards on a node

Classes and tiers go by the work on one shard. With 96 shards on three nodes, a long statistic looked cheap on each, and eight of them got 8 of 10 overviews refused.
A search with 10 s or more left is now long once it has had 64 ms on all of a node's shards together. In two such bursts, 1 overview of 15 was refused.
Searches with less time are still judged by shard. Otherwise ordinary ones would count as long on such nodes, and in an overload would starve once admitted.

### A group that is far too slow

If the slowest group always set the limit, three sick machines would get most of a fleet's searches refused, where three dead ones cost only their shards.
So a node says when most searches take it over three times what was expected, which needs it to be about eight times as slow. A few such shards set no limit.
A search counts as soon as it overruns. Going by those that had ended got a fifth of a fleet's searches refused, against 0 to 3%.
Between about three and eight times, the group does set the limit, and [a few answers are still partial](../bugs/fixed/bug-overload-answers-partial.md).

## Senders

40 jobs a second, with a calm p99 of 39 to 55 ms, beside `load backfill` on 16 connections for 15 s. The lines lay in the range searched.

| | lines/s | served, busy, partial | served: p50, p99 ms | the next 5 s: p99 ms, busy |
| --- | --- | --- | --- | --- |
| before | 131,000 | 146, 434, 18 | 674, 1,691 | 1,317, 27 |
| admission by cost alone | 149,000 | 102, 456, 40 | 222, 1,546 | 728, 27 |
| and seals give way even when tables queue | 131,000 | 595, 3, 0 | 150, 658 | 143, 0 |
| **and replies are held above 70% busy** | 46,000 | 598, 0, 0 | 18, 101 | 76, 0 |

A later run, with cheaper ingest, saved 87,000 lines a second. All 651 jobs were complete, with a p99 of 87 ms against a calm 52.

Giving way cost the senders nothing, but left searches only 32% of the core, since appends do not yield. Holding replies costs a replay two thirds of its speed on one core,
for as long as somebody searches every second. A node that nobody searches takes lines as fast as before. Other shares than 70% were not tried.
The share is of the process's own time, so it holds nothing back where other programs take the cores.
