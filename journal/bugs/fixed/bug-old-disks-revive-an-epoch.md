# Two old disks revive an ended epoch, whose answers are complete without newer lines

State: fixed

**Found by** the simulation: seed 77500001185 with `-rollbacks`, at commit 133299d.

**How it shows.** The seed's trace has these steps:

1. In epoch 2 the members are n1, n2 and n3. n1 is paused, and control replaces it with n5. n3 crashes and is dropped, which leaves n2 and n5 in epoch 7.
2. Control dies. The disks of n2 and n3 go back to copies from epoch 2, and n1 wakes, having heard of no later epoch.
3. The three prove each other in epoch 2. 155 ms after its proof, n2 hears from n5, notices its rollback and moves to epoch 7. n1 and n3 stay in epoch 2.
4. n2 and n5 save request 41. n3 then passes a barrier with n1, without it.

In the seed only the simulation's probe asks n3, and no gateway answers wrongly. A script adds a gateway that still has the map of epoch 2, and cuts it, n1 and n3 off
from the rest. Its search is complete without a line that was saved *after* the rollback. The line is not lost. Without that cut, n1 and n3 learned of epoch 7
within 0.7 s of n2, and the later search was right.

**Cause.** An epoch ends because enough of its members have left it that the rest make no quorum. Two old disks forget that they left.
The one that later notices does not take back the proof that it helped to give the other. The seed's trace has n2 and n3 proven in epoch 2 at 6.66 s,
n2 in epoch 7 at 7.34 s, and n3's barrier at 7.47 s, with n3 still in epoch 2.

**Fix.** Both old disks must be unproven at once, since either would otherwise learn of the later epoch from the other. Two such replicas [answer nothing](../../cluster/listed-gateways.md)
until their nodes have heard control or every node, one of which has the later epoch.

**Cost.** After two machines of a shard reboot together, it is missing while control and any one node are down.

**What failed or was guessed wrong.** It was called undecidable, since the replicas see the same as after two reboots with control and the other nodes down. That shows only that such a shard must be missing.

**Test.** `TestTwoOldDisksDoNotReviveAnEndedEpoch` in `internal/server/node`, and `TestTwoReplicasThatRebootTogetherAnswerOnlyOnceWitnessed` in `internal/replication/replica`.
`TestARevivedEpochPassesNoBarrierOnceItsCutEnds` in `internal/testing/sim` shows that the epoch ends with the cut even if nobody waits.
