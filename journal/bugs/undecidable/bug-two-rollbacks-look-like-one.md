# Two disks lose a line, only one is noticed, and the answer is complete

State: undecidable

**Found by** the simulation.

**How it showed.** Two holders go back, and the only mark that survives is about one of them. That one is repaired from the other, and searches are
complete without the line.

**Cause.** The evidence is that of one old disk, which the cluster promises to repair with no operator.

**What was fixed.** If the mark is a gateway's, [it now names a saved batch](../fixed/bug-repair-lacks-a-saved-batch.md), and the lack of that batch strands the shard.
Gateways [store those marks](../../cluster/stored-marks.md), and two replicas that reboot together [wait for them](../../cluster/listed-gateways.md). That leaves a gateway that has lost its marks, and one whose named batches all survive.

**The two histories.** Take a history in which the lost batch reached only the first disk and was never saved, that disk alone went back,
and the second node merely restarted. Every disk, every memory and the one mark are the same as here. That history must end in complete answers with no
operator, so this one does too. Only a record of every saved batch outside the two disks would tell them apart, and that is a third copy before each acknowledgement.

The same follows if both disks are rebuilt again before marks of both come, and those name no missing batch. There the evidence exists, but telling it
from disks that were emptied in turn takes the record of every repair, which [grows without bound](../../cluster/remembered-proofs.md#left).

**What failed or was guessed wrong.** Demanding the batch at the marked position was the first plan. It may never have been saved, so one old disk
would strand the shard. `TestOneOldDiskThatLostAnUnsavedBatchIsRepaired` has that case.

**Safe behaviour.** The one old disk is repaired. If a gateway's marks come later, the shard is stranded then.

**Test.** `TestTwoOldDisksLookLikeOneUntilTheGatewaysMarksCome` in `internal/replication/replica`.
