# A search that comes before the evidence of a rollback is complete without saved lines

State: undecidable

**Found by** the simulation.

**How it showed.** A node is put back with its memory, and its machine shows no sign of that. The other holder is out of reach, and the search comes
through a gateway that did not save the line.

**Cause.** The members that know of the later state have not been heard.

**The two histories.** The gateway and the two replicas that it reaches are in the same state as if no line had been saved and one node were
merely down. Searches must be complete with one node, any other gateway and control down, so they cannot wait for those witnesses.

**What failed or was guessed wrong.** Each search carries its own gateway's marks and its map's, which [narrowed the case](../../cluster/late-evidence.md) to
evidence that is out of reach.

The one sign that every such restore leaves is that all of the node's connections break. A build had a replica prove itself again once it had lost both peers' connections.
In the simulation, one dead node and a restart of a second's process then left the shard missing for as long as control was down, and `TestALearnerIsAddedBeforeControlHearsOfItsLoss` never recovered.
So would a node that returns from a cut just as another dies, which is the case that the barrier is for. It was dropped.
Having each gateway remember how long a node had run was only reasoned about. It would add witnesses, and leave the case in which those are new or out of reach.

**Safe behaviour.** The node is repaired as soon as a witness is heard, and no line is lost.

**Test.** `TestARevertedNodeIsRepairedOnceItsPeerIsHeard` in `internal/replication/replica`.
