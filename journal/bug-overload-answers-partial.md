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

**Test.** `TestOverloadIsRefusedAndNotAnsweredInPart` in `internal/read/serve`. It runs the real admission, scatter and queue in virtual time. Slower
nodes stand for a flood of writes.
