# A peer's cursor skips lines after a restored virtual machine has restarted

State: fixed

**Found by** seed 11500502810 of the simulation with `-rollbacks`, one of 15,000.

**How it showed.** A node was put back with its memory, fetched a saved batch into a position that it had used before, and restarted. It was then found to be an
old copy, and was repaired. The third replica never fetched that batch, and its searches were complete without it, though both other replicas had it.

**Cause.** The third replica's cursor was from before the node went back, and already past that position. Such cursors were rewound only if the
restored run itself noticed the rollback. After a restart it looked like an old disk, whose log is true as far as it goes.

**Fix.** A replica that learns of a rollback cannot tell which kind it was. So it starts a run that honours no earlier cursor, and its peers list its whole log again.
It does so too when an earlier proof has already made the rollback good.

**What failed or was guessed wrong.** Rewinding only where a tag differs was only reasoned about. In the seed, the mark lay past the end of the restored log, so it had no tag to compare.

**Cost.** After an old disk, the peers list that replica's log as they do after an empty one, and a tail may announce a gap. Evidence that comes after the proof costs one more
proof, which needs every member.

**Test.** `TestNoCursorOutlivesRevertedMemoryThatHasRestarted` in `internal/replication/replica`.
