# A pair that has no arbiter is missing while either member is away

State: cannot be fixed

Searches are fixed for a pair that has [an arbiter](../../cluster/zone-and-a-node.md). Writes still need both members, and go to other shards meanwhile. The rest of this entry is about a pair that has no arbiter.

**Found by** the simulation.

**How it showed.** Control drops a dead replica. One of the other two then pauses before the third is added again. The shard is missing, even if the
third is back with every line.

**Cause.** The remaining member cannot know that it has not been replaced, and a dropped replica is no part of a barrier.

**What is fixed.** Control now [puts off the commit](../../cluster/deferred-commit.md) for 20 s. A second node that goes away in that time costs nothing once the first is back, unless the first has rebooted or lost its disk.
What is left is a second absence that begins after the commit.

**Why the rest cannot be fixed.** Say that the pair is A and B, and C has been dropped. Two things would have to hold:

1. While B is away, control joins C to A, and the two save lines. That is the fix.
2. With control and C out of reach, A restarts, proves itself from B, and the pair answers. That is what a shrink is for, and nodes may restart while control is down.

Let the first happen, so that A and C save a line. Then A restarts on an empty or old disk, where it reaches only B and a gateway that missed the change.
None of those three knows of C's addition, so they are in the second case, and answer complete without the line. One bad disk and a cut would give a wrong answer,
which today takes two. The model finds [the same](../../cluster/swap.md#options). Forbidding the second case would only move the outage, to every restart in a pair while control is down.

Nor can A answer alone, or with the dropped C: it cannot know that a second process has not taken its place beside B.

That holds for the evidence that the members have between them. [An arbiter](../../cluster/zone-and-a-node.md) adds enough for one member to answer, though not to save. A pair has none where no node qualifies, as on three machines.

Planned moves do not pass through a pair. `accept-loss` continues from the remaining member with no loss, on an operator's word that B is gone.

**Tests.** `TestADroppedNodeStandsInForASecondThatIsAway` in `internal/testing/sim` has what is fixed, and `TestAPairThatLosesAMemberUsesTheOneThatReturned` in `internal/replication/replica` what is left. `TestACommittedPairWaitsForBothOfItsMembers` shows that it fails safe.
