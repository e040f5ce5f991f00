# Two disks that go back unseen give a complete answer without saved lines

State: undecidable

**Found by** a review of the guarantees.

**How it showed.** A batch is saved on two replicas while the third is cut off. Both disks go back to earlier copies, or had reported syncs that they
had not done and lose power. The gateway that saved it has restarted, or is down. Searches are then complete without it.

**Cause.** The gateway's [marks](../../cluster/rollbacks.md) were the last trace of the batch. It stored them late, and nobody waited for them.

**What was fixed.** A gateway [syncs its marks](../../cluster/stored-marks.md) before it acknowledges. Two replicas that reboot together [answer only once every gateway has shown its own](../../cluster/listed-gateways.md),
and control keeps marks in place of a gateway that has gone. The shard is then missing, until the disks come back or the loss is accepted.

**The two histories.** That leaves a gateway whose own disk fails, is emptied or goes back along with the two, or that is removed while replicas wait for it. Each member's disk and memory are then exactly as in a history in which
the batch was never sent and two nodes merely rebooted. The only safe behaviour would be a doubt after every loss of power, which an operator could only acknowledge blindly. Restore from backups, and never from snapshots of disks.

**What failed or was guessed wrong.** This file first called the whole case impossible, having weighed only a third *replica's* write before each acknowledgement, which would stop writes whenever one node is down.

**Test.** `TestTwoOldDisksWaitForTheOnlyGatewayThatCanTell`, `TestControlTellsOfOldDisksInPlaceOfAGatewayThatIsGone` and `TestTwoOldDisksAreNoticed` in `internal/server/node` have what is fixed.
`TestTwoOldDisksLookLikeTwoRestartsUntilAMarkComes` in `internal/replication/replica` compares the two histories.
