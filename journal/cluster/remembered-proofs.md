# A replica stores its proofs, and tells them to those that copy it

**Decision.** A replica stores what its last repair and its last 3 other proofs were told, and hands that to any peer that repairs itself from it. A gateway
keeps a member's mark until that member confirms again. A mark's hash covers when its batch was appended. No search sends one more message, and no judge excuses more than it did.
The mends are a13227b and 1376d62.

## The problem

[Two runs of 100,000 seeds](../testing/hundred-thousand-seeds.md) left two complete answers that lacked a saved line, and six shards that were stranded with nothing missing.
A third run, after the first mends, gave three more wrong answers. Each cause has a script in `replica/late_test.go`.

| seed | cause | mend |
| --- | --- | --- |
| 6630015562, **wrong** | A went back with its memory, and fetched the marked batch again into the same place. The hash matched | the hash covers the time of the append |
| 6630043158, **wrong** | Both holders went back. B was found out, and handed the gateway's marks on in a loose list. There B's mark looked like a later run, so A took its own for a single rollback. B then repaired itself from A | a lost replica shows each gateway's marks as one list. Two repairs that rest on each other excuse nothing |
| 7710007227 and 7710057518, **wrong** | A restarted, and was not yet proven. A confirmation that knew of the restart made the gateway drop A's mark, the only evidence | the gateway keeps it apart from the simultaneous ones, and shows it in searches and on connecting |
| 7710024460, **wrong** | A went back with its memory, and the other holder was dropped. A found out from its own mark alone, and repaired itself from the third | a proven replica notes each peer that leaves, even one that no proof has pulled from |
| 6630010058 and 4410086175, stranded | a proof had restored the old disk, and a restart forgot that | proofs are stored |
| 4410004368, stranded | B was rebuilt from A, whose proof had restored it from B's old log. B could not know | A tells B its proofs |
| 4410081880, stranded | a late quorum joined the mark of a run that had ended to a peer's later one | the order of arrival no longer matters |
| 6630025774, stranded | word of a start that lived for 10 ms came after the next start's repair, and its random half was higher | runs are compared by their counts. A lost replica raises its count above any that it lacks |
| 5520005406, stranded | a disk from an earlier membership brought a repair that excused the later membership's marks. That could also hide a rollback | a new membership forgets its excuses |

The scripts for the first run's seeds fail at d627d13. The three later seeds fail with a13227b applied to 2482b20, and pass there with their mends.

## Options

| option | outcome |
| --- | --- |
| excuse 6630015562 in the judge, since the guarantees listed its case | only reasoned about. The case is gone for 4 bytes a recent batch |
| a random salt in the hash | only reasoned about: a snapshot restores the generator too |
| a barrier's refusal carries the charges | only reasoned about: it helps only if the search happens to ask that peer |
| a proof that counts as a repair raises no floor in the history | only reasoned about: two single rollbacks in turn would then refute each other for as long as a gateway is idle |
| any mark that counts like a peer's last run refutes it | tried: 12 of 3,000 random histories were stranded, against 1 before. A start from an old disk counts alike for a moment. Only a mark with a position refutes now |
| a proof has at most one lost replica, with no case for swaps | kept. The third replica now stays unproven if it restarts beside two lost ones, where it could not answer anyway |
| each waiting read owns its searches' marks | kept, in place of two lists with lifetimes. `BenchmarkBarrier`, which has no marks, takes 10.6 µs. A barrier carries one list for each waiting search whose marks differ |

## What the model found

`model/late_test.go` has two holders, a third replica, any three old or empty disks, free restarts, and marks that come together or alone at any time. It runs in 20 ms.
It was written after the first mends, and found three more ways to a wrong answer that no seed had shown:

- B repairs itself from A's old disk. A is shown its own mark alone, and repairs itself from B. Now B is lost again once A shows it that mark.
- A lost replica restarts, and forgets the gateway's list before its peer has seen it. The lists are stored now.
- The same with a single mark. That is stored too.

Each of its seven rules has a counterexample. The rule on lost peers has one in the main model, in 13 steps of a swap with three faults. That size has 10.8 million states, so only `-long` explores it.

## A fourth run

100,000 seeds from 7,810,000,000 at 1a4d756 gave no wrong answer, in 2.8 million faults and 5.1 million answers. Two stranded a shard needlessly.
Both pass there with these mends, each of which has a script that fails without it. The run was not repeated after them.

| seed | cause | mend |
| --- | --- | --- |
| 7810005582 | a node left and came back without a restart, so the gateway kept its old mark. A later rollback took it for a holder that had been outlived | a membership that ended before the replica's own mark does not count |
| 7810080855 | a peer's proof was held to a mark in a loose list, which was from after that proof. Later the restored peer left, and its own mark was taken for another holder's | a peer's proof is judged as that peer would judge it |

The fault tool played ten scenes of old and empty disks, losses, moves and storms beside that run. It broke no rule in 25 faults and 7,561 answers.

## Left

- With a fourth fault the model gives a wrong answer: after a repair from an old disk, both holders are emptied and rebuilt again before any mark comes. No record then
  names the old disk. Handing every repair's record on would close that, and would grow without bound.
- Two unnoticed rollbacks in turn, and then an empty disk, all before the marks, strand a shard needlessly. A proof does not keep its peers' proofs, as a repair does.
- `TestRandomFaults` is stranded needlessly in about 1 of 2,000 histories beyond its usual 200, as it was before. In the two that were read, one disk goes back several times within milliseconds.

## The judges

- A lone member whose disk is hurt now excuses only its own shard.
- The simulation's gateways rest for a second after each round of asking nodes for the map, wait a second for a node that is out of reach, and pay for a dial, as real ones do.
- A gateway whose marks include a run that has ended counts as a witness.
- A process cannot be checkpointed in a test. `TestANodePutBackWithItsMemoryGivesNoCompleteAnswer` builds the program so that a node can start as the run that its disk last held,
  still proven. With that patch b2e3646 answers complete with none of the lines.
