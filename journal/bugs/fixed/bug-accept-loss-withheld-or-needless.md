# `accept-loss` is not offered when it is needed, or is needed when nothing is lost

State: fixed

**Found by** a reader of the history, and by seed 8804 of the simulation.
**How it showed.** Beside a running node that never opened its replica, a shard that could not serve was never called stranded.
And if a learner lost its copy just before it was added, one more lost disk stranded the shard, though the third held every line.
**Cause.** Any node that was up counted as about to help. A new member that was lost counted as one that might have lost confirmed batches.
**Fix.** A node that has not opened and stored its replica for 2 minutes counts as silent. `accept-loss` leaves it out, and it keeps its files.
A replica that is lost when it joins withholds its incarnation. If a proven member knows none of it, it was never proven, and stops counting as lost.
The simulation no longer spares a second disk at that moment.
**What failed or was guessed wrong.** At first a node that reported a failing disk counted as silent at once. In 3 of 10,000 seeds, a passing stall then led the operator to accept a needless loss.
**Cost.** None.
**Test.** `TestANodeThatNeverOpensItsReplicaCanBeGivenUp` in `internal/cluster/placement/forming_test.go`, and
`TestALearnerThatLostItsCopyBeforeItJoinedIsNoSecondLoss` in `internal/replication/replica/withhold_test.go`.
