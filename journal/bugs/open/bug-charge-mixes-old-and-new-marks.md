# A running node that goes back can void another node's earlier repair

State: open

**Found by** the simulation, in one of 15,000 seeds [with a zone down](../../cluster/zone-and-a-node.md#the-simulation), and later in two of 20,000.

**How it shows.** A's disk is replaced, and made good. Soon afterwards B runs twice, or is put back with its memory. Both then count as lost, and the shard is missing until `accept-loss`, though it has every line.
Soon is within 10 s, or while some gateway still has a mark of A's earlier disk. No answer is wrong.

**Cause.** C's barrier shows B one list: a new mark that B lacks, and the marks of A's earlier run, which C keeps so that A is sure to see them. B has passed for sound, so it sends the whole list to A as [charges](../../cluster/rollbacks.md).
A takes all the marks in charges to be from before its repair. The history that B told it then does not cover the new mark, so A concludes that it copied an old disk.

**Why it is open.** The same list comes from a real loss: B goes back first, A is emptied and copies it, and the evidence arrives late. No mark says which came first.

| option | why not |
| --- | --- |
| Judge charges as a loose list | It misses the real loss whenever B went back with its memory, which is what charges are for |
| Excuse marks from an epoch after the repair | An emptied disk and an old one can prove each other in a stale epoch. It would not have mended the seed either |
| Charge nobody if C's cursor covers the mark, since C then has those batches | The most promising, and a barrier already has the cursor. But C's copy may be unsynced, and in the seed C had the mark by hearsay |
| A records each run of B's that it helps to prove after its repair | It mends the seed, with more in every record, and not the case of memory |
| A mark names the runs that its maker had seen proven, so that A can excuse one made after its repair | Only reasoned about. It would mend the case of memory, but is unsound where B runs twice, as in the seed. A may have copied the process that lacks a batch, while the other hears of the repair and makes the mark |
| C drops A's old mark once its cursor covers it | Only reasoned about. The old mark merely shows that A had an earlier disk. The lost batch may lie beyond it |

So the order of the mark and the repair would not decide it either. What matters is whether B's two histories parted before A's old disk confirmed its last batch, and a mark's tag covers one batch and not those before it.
A tag that hashed the whole log would not be enough, since only the process that has gone could say what its hash was at the repair.

Each option gives up some evidence of a real loss, and seeds find such holes about once in 100,000. So the shard goes on failing safe.

**Test.** In `internal/replication/replica`, `TestARollbackSoonAfterAnotherNodesRepairStrandsNothing`. `TestAChargeThatMixesOldAndNewMarksFailsSafe` shows that it fails safe.
