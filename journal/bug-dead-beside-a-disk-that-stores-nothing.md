# A shard with one dead node and one disk that stores nothing is not moved to empty nodes

State: open

**Found by** an independent tester of the core.

**How it showed.** Under load, another program filled one disk and kept trying to write. A second node of the shard was killed 2 s later. In 3 of 5 such runs the shard
took no write for the 20 to 50 s watched, beside three empty nodes. Searches stayed complete, and `status` named both nodes.
Writes resumed 0.2 s after the disk was given room. Two runs in which the program stopped at the full disk recovered by themselves in 5 s or less.

**Cause.** Control drops the dead member, and the two that are left must store that epoch before a copy can join them. The [ballast](slow-and-full-disks.md#full-disks) is for that,
but the other program takes each piece that is given up, and the node spends the pieces on batches that it fetches before the death.

**What a fix needs.** Room that no other program can take, for the epoch and for the batches that only the good replica has. Neither has been built.
Going on with the one good replica is what `accept-loss` does: the dead node and the full one may be the only two that hold a saved batch.

**Test.** `TestEmptyNodesTakeOverFromADeadOneAndOneThatStoresNothing` in `internal/testing/sim`.
