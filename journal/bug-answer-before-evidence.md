# A search that comes before the evidence of a rollback is complete without saved lines

State: undecidable

**Found by** the simulation.

**How it showed.** A node is put back with its memory, and its machine shows no sign of that. The other holder is out of reach, and the search comes
through a gateway that did not save the line.

**Cause.** The members that know of the later state have not been heard.

**The two histories.** The gateway and the two replicas that it reaches are in the same state as if no line had been saved and one node were
merely down. Searches must be complete with one node, any other gateway and control down, so they cannot wait for those witnesses.

**What failed or was guessed wrong.** Each search carries its own gateway's marks and its map's, which [narrowed the case](late-evidence.md) to
evidence that is out of reach.

**Safe behaviour.** The node is repaired as soon as a witness is heard, and no line is lost.

**Test.** `TestARevertedNodeIsRepairedOnceItsPeerIsHeard` in `internal/replication/replica`.
