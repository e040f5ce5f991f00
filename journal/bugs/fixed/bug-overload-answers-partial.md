# In overload, some searches are partial where they should be refused as busy

State: fixed

**Found by** the fault tool, and a run on 600 machines.

**How it showed.** At 300 jobs a second on 600 one-core machines, 27% were complete, 65% busy and the rest partial. A flood of writes, a crowd of
costly expressions or one slow group of replicas has the same effect. Every such answer names its missing shards.

**Cause.** A gateway admitted a search before it knew its cost, and nodes run cheap ones first, so costly ones that were admitted ran out of time.
Admission ignored one slow group on purpose. In a flood of writes, seals stopped giving way to searches.

**Fix.** [Admission by cost](../../searching/admit-by-cost.md) refuses most of the excess at once. It cannot know which search will cost several times the mean of its kind, so 1 to 18% of those admitted still ran out of time in the model.
Such a search is now refused too (`scatter/crowded.go`). That needs a round with no time left, on a node that had a long queue of three searches or more for a quarter of the timeout, and for at least 500 ms. The search's own work must be under half of the timeout.

| the model, six seeds | complete, partial, before | after |
| --- | --- | --- |
| three nodes with a tenth of their processors | 3,069, 23 | 2,993, 0 |
| 30 nodes, with one group ten times too slow | 2,943, 73 | 2,849, 0 |
| 30 nodes, with costly searches at three times the capacity | 3,672, 60 | 3,665, 0 |
| costly searches in a crowd, beside cheap ones | 679, 22 | 675, 0 |

Three real nodes on one core got 40 expressions a second for 30 s. In one run each, 107 were complete and 49 partial before, and 92 and 3 after, on a busier machine.

**Cost.** These refusals come at the deadline, and have none of the lines that a partial answer had. A search that is too slow even for idle nodes can be called busy on loaded ones:
0 of 48 at 30% of the capacity, and 7 of 24 at 60%.

**Still partial.** An answer that has begun to send lines cannot be refused. A few shards whose replicas are all many times too slow count as a fault, since refusing for them would refuse every search.
A node that loses its processors after it has started keeps its many workers, so it has no queue, and each search looks slow by itself. Confined from 32 cores to one, nodes gave 74 partial answers, against 75 before.

**What failed or was guessed wrong.** [Nodes' reports of their queues](../../storage/fleet-overload.md) cut the partial share of admitted searches from 26% to 10%
in the model. A longer hold in congestion was tried and left out. Going by any one report of a long queue called 21 of those 48 slow searches busy.

**Compared with 0.1.0.** In [the runs of 150 nodes on one machine](bug-zone-outage-under-load.md), the jobs rose from 20 to 600 a second for 5 s.
Each cell has the three runs.

| | 0.1.0 (b2e3646) | a58243a |
| --- | --- | --- |
| complete | 657, 853, 823 | 687, 1,001, 930 |
| busy | 2,347, 2,093, 2,111 | 2,246, 1,938, 2,077 |
| partial | 0, 0, 0 | 0, **31**, 0 |
| busy in the next 3 s, of about 65 | 4, 0, 0 | 3, 4, 1 |
| complete in the 3 s after those | all | all |

The partial answers gave the reason "no replica answered in time". They were not traced, so their cause may not be the one above. Three runs cannot show whether
this is worse than 0.1.0, which had none. Longer overloads were not compared.

**Just after a bulk load it was worse than 0.1.0.** In the single runs of 18 nodes on a busy machine, 4.3 million lines were loaded in about 6 s. About 3 s later the searches
began, and the nodes were confined to three cores.

| complete, busy, partial | 0.1.0 | 603db3e |
| --- | --- | --- |
| 50 jobs a second, the first 3 s | 146, 0, 0 | 84, 27, **31** |
| the next 4 s | 222, 0, 0 | 212, 0, 0 |
| 100 jobs a second, the first 3 s | 323, 0, 0 | 64, 195, **44** |
| the next 4 s | 384, 0, 0 | 291, 56, **24** |

Work left over from the load, such as sealing, is a guess at the cause. It was not profiled. Later in those runs, 300 and 600 jobs a second gave no partial answer in either build.
These runs came before admission by cost.

**Tests.** `TestSlowNodesRefuseAndDoNotAnswerInPart`, `TestOverloadIsRefusedAndNotAnsweredInPart` and `TestASearchThatIsTooSlowByItselfIsNotRefused` in `internal/read/serve`
run the real admission, scatter and queue in virtual time. `TestASearchThatRunsOutOfTimeBehindOthersIsBusy` in `internal/read/search` has the replies.
