# A node that restarts on a full disk cannot answer

State: fixed

**Found by** a review of the guarantees.

**How it showed.** It could not store the batches that it had missed, so it never proved itself. Its peers answered for it, and the shard was missing if one of
them was away.

**Cause.** A proof fetched everything that the peers had, and a full disk has only the zeros at the end of its log and the ballast.

**Fix.** A proof fetches only in case the disk once confirmed a batch and has gone back. If both peers hold that batch, it has its two copies. So a replica
with no room is proven once each peer's stored cursor has passed the end that the other listed in the second round. It then vouches in barriers, and its peers answer.
The model has the rule, and gives a wrong answer without the condition on the peers. With it there is none in four faults (5.3 million states), or in any two changes and two faults.

**What failed or was guessed wrong.** The first plan, a proof that rests on batches in memory, was only reasoned about. The replica could not list
those batches to its peers, and a busy shard would fill any bound in minutes.

**Left.** The disk must still take the new incarnation. Both peers must be proven until the proof ends, and the replica must not be lost.

**Cost.** None in a healthy shard. The proof waits for the peers to store their cursors, which they do every 10 s.

**Test.** `TestAReplicaThatRestartsOnAFullDiskVouchesAgain`, `TestAFullDiskIsNotProvenWhileOnePeerAloneHasABatch` and `TestRandomRestartsWithNoRoom` in `internal/replication/replica`.
