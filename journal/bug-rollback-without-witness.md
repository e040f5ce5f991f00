# Two disks that go back unseen give a complete answer without saved lines

State: cannot be fixed

**Found by** a review of the guarantees.

**How it showed.** A batch is saved on two replicas while the third is cut off. Both disks go back to earlier copies, or had reported syncs that they
had not done and lose power. The gateway that saved it has restarted. Searches are then complete without it.

**Cause.** Every trace of the batch is gone.

**Why no fix is possible.** Each member's disk and memory are exactly as in a history in which the batch was never sent and two nodes merely
restarted. That history must be answered in full, so this one is too. Writing to a third party before each acknowledgement would move the case to
three disks, and stop writes whenever one node is down.

**What failed or was guessed wrong.** [Marks](rollbacks.md) close every case in which some member remembers the later state, except those that have
entries of their own.

**Test.** `TestTwoOldDisksThatNobodyRemembersGiveNoWrongAnswer` in `internal/replication/replica`.
