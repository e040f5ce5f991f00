# Two disks lose a line, only one is noticed, and the answer is complete

State: open

**Found by** the simulation.

**How it showed.** Two holders go back, and the only mark that survives is about one of them. That one is repaired from the other, and searches are
complete without the line. The same follows if both are rebuilt again before the marks come.

**Cause.** The evidence is that of one old disk, which the cluster promises to repair with no operator. In the second form, the record of the repair
has gone with the disks.

**What a fix needs.** A mark would have to be met by the very batch that it names before a repair counts. The records of all repairs would have to be
handed on, which [grows without bound](remembered-proofs.md#left). Neither has been built.

**Test.** `TestTwoOldDisksWithOneMarkGiveNoWrongAnswer` in `internal/replication/replica`. It has the first form.
