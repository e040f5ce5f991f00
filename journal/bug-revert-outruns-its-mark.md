# A restored virtual machine that goes on working hides the lines that it lost

State: open

**Found by** the simulation.

**How it showed.** A node is put back with its memory, and takes over 4,096 batches, or takes some and restarts, before a mark reaches it. The mark
then passes, and searches are complete without the lost lines while their other holder is away.

**Cause.** A replica remembers the hashes of only its last 4,096 batches, and only in memory.

**What a fix needs.** Older marks must be checked against the log itself, which takes a read of the disk in the barrier. It has not been tried.

**Test.** `TestRevertedMemoryThatOutrunsItsMarkGivesNoWrongAnswer` in `internal/replication/replica`.
