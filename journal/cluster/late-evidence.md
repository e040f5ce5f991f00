# A proof keeps its peers' histories, and checks late evidence against them

**Decision.** Each peer tells a proof the last state of each of its runs. The prover keeps that, so it can tell by itself, at any later time, whether it
trusted an old disk. Searches carry the marks in their gateway's map. No search sends one more message.

## The problem

A mark could be checked only by the replica that it named. Evidence that came after a proof, a repair or a move then did the wrong thing in several ways.

| seed | what happened | script |
| --- | --- | --- |
| 81001813, rollbacks only, at 4e2629c | A repaired itself from B's old disk. B then learned of its own rollback, and its charge was still on the way when A passed a barrier with C. The answer was complete and wrong | `TestARepairFromAnOldDiskVouchesForNothing` |
| 3114001803 at 47e762c | C had a search's marks of both. A refused its barrier, and B's mark had been replaced before C asked B. Complete and wrong | `TestASearchsMarksReachTheSecondPeerOfItsBarrier` |
| 3019734312 at 47e762c | Two old disks proved each other, and control dropped one. The other then repaired itself from the third, which never had the lines. Complete and wrong | `TestEvidenceAfterADropStrandsTheShard` |
| 77001437 | One old disk was restored by its proof, unnoticed. The evidence came 125 ms later, while another disk was being rebuilt. Both were lost, and the shard was stranded with no line missing | `TestARollbackThatAProofMadeGoodStrandsNothing` |

In the first, C had held evidence against both before A's repair. A mark of B's new run replaced it unseen. A replaced mark is now shown for 10 s more.

## Options

All but the chosen one were only reasoned about.

| option | outcome |
| --- | --- |
| hand charges on through the third replica | kept, but not enough: B may be slow to get the evidence, or never get it |
| a repaired replica vouches only once the peer has seen the same marks | an idle gateway's old marks would stop searches whenever that peer is dead |
| stay lost whenever the marks name a node that has left | strands a shard after one old disk and a drop, with nothing missing |
| **keep the peers' histories** | chosen: it tells each of those harmless cases from the harmful one |

To strand a shard needs no new state. The replica charges each peer with a position that no log reaches.

## The judge was wrong twice

Seeds 81000351 and 81002692 were first put down to a gateway wrongly counted as a witness. Printing the witnesses showed that neither gateway was one.
Each question had been asked 9 to 12 ms before the rollback, and the judge settled what a question is owed only when it is asked. It now applies the same
excuse when the answer comes, and only that one. A witness is still owed everything (`TestAQuestionOutlastsARollback`).

## Control's marks

A search used to name only the epoch that the map had of the asked replica. That missed an old disk which had learned the epoch from a peer, and the other end of the barrier.
So since 67ff197 the simulation took a map for evidence only after a shrink to the two old disks. A search now carries the map's marks, about 30 bytes, unless the gateway's own imply them.
The simulation takes any later epoch or incarnation in the map for evidence, against a process that is put back with its memory too.

## What went wrong on the way

The first version passed 4,000 histories of rollbacks, and stranded a shard in 4 of 4,000 ordinary ones. One was like the last row above. The other three went away once a history
named its membership: a node that is dropped and comes back empty counts its incarnations from the start, so a mark from before looked like a run that it had lost.

10,000 histories of rollbacks from 93,000,000 then passed, at 4c77f28. Four planted bugs about marks were still found, in 7 to 422 of them.
A fifth, that a search leaves out control's marks, was not found in 2,000, since the nodes' own maps nearly always come first. It is not in the list, and only a script covers the replica's side.

## Two findings beside it

- Seed 3316845652 at 77b6098 failed a write on a gateway that was cut off from control while shards moved. The simulation's gateways did not ask the nodes for the map, as real ones do.
  A stand-in that asked once its connection to control had timed out, after 5 s, still failed the seed, and one that asked after 2 s of silence passed. Real gateways waited up to 4 s, and now wait 2.
- Seed 94001402 emptied two retired disks and then the shard's only member, after an accepted loss. The operator accepted and acknowledged that loss too, but the judge took it for one hurt disk.
  Hurting a lone member now counts as beyond the limits, if some saved batch is on no other disk.

## Left

A shard was still stranded needlessly if evidence of one old disk came after a restart, or after the other holder had been rebuilt, and the model had no late evidence.
[Storing proofs](remembered-proofs.md) has since mended those.

## A seed that still fails

Seed 95001371 at b363ac6 ends a count as partial, 0.95 s after a storm has healed. Nothing in it is wrong. The trace shows messages from the gateway to n1 and n5 still arriving
0.3 to 1.4 s late, behind packets that were lost before the healing, and the simulation waits only for a message that is held for a further second. So several replicas are slow at once, and none is silent.
The gateway probably takes that for overload, in which it withholds the last chance. The judge was left as it is, and the seed still fails.

Seed 571216320, the one failure in 12,000 fresh seeds at 2640ad9, was the judge's mistake about a lone member again: one copy had a flipped bit, and the other was put back to an old disk. With only that change to the judge, it passes there.
