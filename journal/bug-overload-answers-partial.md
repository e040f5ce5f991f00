# In overload, some searches are partial where they should be refused as busy

State: open

**Found by** the fault tool, and a run on 600 machines.

**How it showed.** At 300 jobs a second on 600 one-core machines, 27% were complete, 65% busy and the rest partial. A flood of writes, a crowd of
costly expressions or one slow group of replicas has the same effect. Every such answer names its missing shards.

**Cause.** A gateway admits a search before it knows its cost, and nodes run cheap ones first, so costly ones that were admitted run out of time.
Admission ignores one slow group on purpose.

**What a fix needs.** Admission by a search's expected cost. It has not been built.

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
this is worse than 0.1.0, which had none. Longer overloads and deeper shards were not compared, and no fix was tried after these runs.

**Test.** `TestOverloadIsRefusedAndNotAnsweredInPart` in `internal/read/serve`. It runs the real admission, scatter and queue in virtual time. Slower
nodes stand for a flood of writes.
