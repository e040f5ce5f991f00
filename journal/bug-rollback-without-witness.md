# Two disks that go back unseen give a complete answer without saved lines

State: undecidable

**Found by** a review of the guarantees.

**How it showed.** A batch is saved on two replicas while the third is cut off. Both disks go back to earlier copies, or had reported syncs that they
had not done and lose power. The gateway that saved it has restarted. Searches are then complete without it.

**Cause.** A gateway kept its [marks](rollbacks.md) only in memory, so its restart removed the last trace of the batch.

**What was fixed.** A gateway now [stores its marks](stored-marks.md) twice a second, and as it stops. After its restart the shard is missing, until the disks come back or the loss is accepted.
That leaves a gateway that is killed within a second of the acknowledgement, or whose disk is emptied or goes back too.

**The two histories.** There, each member's disk and memory are exactly as in a history in which the batch was never sent and two nodes merely
restarted. That history must be answered in full, so this one is too. Restore from backups, which record a doubt, and never from snapshots of disks.

**What failed or was guessed wrong.** This file first called the whole case impossible, having weighed only a third write *before* each acknowledgement.
That would stop writes whenever one node is down. A write soon *after* it costs no sender anything, and covers all but the last second.

**Test.** `TestTwoOldDisksAreNoticed` in `internal/server/node` has the part that is fixed. `TestTwoOldDisksLookLikeTwoRestartsUntilAMarkComes` in `internal/replication/replica` compares the two histories.
