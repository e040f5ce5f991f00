# Two old disks revive an ended epoch, whose answers are complete without newer lines

State: undecidable

**Found by** the simulation: seed 77500001185 with `-rollbacks`, at commit 133299d. It has not been tried on real processes.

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

**How it relates to other bugs.** The faults are those of [two disks that go back unseen](bug-rollback-without-witness.md), and the witnesses are out of reach, as in
[a search ahead of the evidence](bug-answer-before-evidence.md). Those entries lose or miss lines saved before the rollback, and the simulation excuses only such lines.

**When it began.** The scripts fail in the same way at c138a26, so no change to replication since then caused it. The seed passes there, with another history, in which
the shard is still in epoch 3 at the rollback. It still fails after 6cdd98c, which undid a change to placement.
Any change to placement or to messages may alter the seed's history, so the tests are scripts.

**The two histories.** Take two histories of a shard on A, B and C, with a gateway. In the first, control and the other nodes are down, and B and C restart. Its searches must be complete, since nodes may restart while control is down.
In the second, A and the gateway are cut off, and the shard moves to D, E and F. B and C then start on A's side, on copies of their disks from before the move, and D, E and F save a line.

A, B, C and the gateway have the same state and get the same messages in both, so they answer in full in the second too. Nor can D, E and F hold back: to them the second history is one in which three nodes died in turn and were replaced,
after which writes must be taken. Only a lease from control would tell the histories apart, and it would stop every search whenever control is down.

**What failed or was guessed wrong.** In the seed, one old disk is still a member, and notices. It could refuse to serve until it has told the members of the ended epoch. That was not built: it leaves the case above,
and strands a shard whose former members are dead. Without a cut they hear of the later epoch at their next pull.

**Safe behaviour.** The gateway reaches neither control nor every node, and [says so](bug-gateway-beyond-a-cut.md) in each answer. Once the cut ends, answers have every line.

**Test.** `TestARevivedEpochPassesNoBarrierOnceItsCutEnds` and `TestAGatewayLeavesARevivedEpochOnceItsCutEnds` in `internal/testing/sim`. `TestARevivedEpochLooksLikeTwoRestarts` runs the two histories, and compares the three replicas' configurations, reports and logs' ends.
