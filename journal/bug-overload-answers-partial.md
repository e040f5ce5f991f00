# In overload, some searches are partial where they should be refused as busy

State: open

**Found by** the fault tool, and a run on 600 machines.

**How it showed.** At 300 jobs a second on 600 one-core machines, 27% were complete, 65% busy and the rest partial. A flood of writes, a crowd of
costly expressions or one slow group of replicas has the same effect. Every such answer names its missing shards.

**Cause.** A gateway admitted a search before it knew its cost, and nodes run cheap ones first, so costly ones that were admitted ran out of time.
Admission ignored one slow group on purpose. In a flood of writes, seals stopped giving way to searches.

**What is fixed.** [Admission by cost](admit-by-cost.md) leaves under 0.1% of ordinary searches partial at three times the capacity, with a zone down too. Senders are slowed.

**What remains.** Where the usual search takes 20 ms or more on the slowest nodes, 1 to 7% of those admitted in overload are still partial in the model of 30 nodes, and up to 18% in that of 600.
That is a crowd of costly searches, which spoils only its own, or nodes that are several times too slow. Most of them cost several times the mean of their kind.

**What a fix needs.** A search's own cost before it runs, as from the size of its candidates in a few segments. Or limits so low that the nodes would often be idle.

**What failed or was guessed wrong.** [Nodes' reports of their queues](fleet-overload.md) cut the partial share of admitted searches from 26% to 10%
in the model. A longer hold in congestion was tried and left out.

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

**Test.** `TestSlowNodesRefuseAndDoNotAnswerInPart` in `internal/read/serve` shows what remains, and `TestOverloadIsRefusedAndNotAnsweredInPart` what is fixed.
They run the real admission, scatter and queue in virtual time.
