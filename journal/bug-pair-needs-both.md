# A shard that has shrunk to two is missing while either is away

State: open

**Found by** the simulation.

**How it showed.** Control drops a dead replica. One of the other two then pauses before the third is added again. The shard is missing, even if the
third is back with every line.

**Cause.** The remaining member cannot know that it has not been replaced, and a dropped replica is no part of a barrier.

**What a fix needs.** Control would have to add a replica on one member's word. The model gives [a wrong answer](swap.md#options) for the simple form
of that. Planned moves no longer pass through a pair.

**Test.** `TestAPairThatLosesAMemberUsesTheOneThatReturned` in `internal/replication/replica`.
