# A shard with one dead node and one disk that stores nothing is not moved to empty nodes

State: undecidable

**Found by** an independent tester of the core.

**How it showed.** Under load, another program filled one disk and kept trying to write. A second node of the shard was killed 2 s later. In 3 of 5 such runs the shard
took no write for the 20 to 50 s watched, beside three empty nodes. Searches stayed complete, and `status` named both nodes.
Writes resumed 0.2 s after the disk was given room. Two runs in which the program stopped at the full disk recovered by themselves in 5 s or less.

**Cause.** Control drops the dead member, and the two that are left must store that epoch before a copy can join them. The [ballast](../../cluster/slow-and-full-disks.md#full-disks) is for that,
but the other program takes each piece that is given up, and the node spends the pieces on batches that it fetches before the death.

**The full disk is fixed.** Each log keeps room allocated beyond its end, with `fallocate`, which no other program can take (`store/disk.go`). It is as much as the log's greatest length since it was opened, up to 8 MiB,
so that the idle logs of a large cluster on one disk cost little. Zeros would have written every byte twice. Claiming a piece of ballast just after giving it up would still race with the other program.

On six real nodes, with about 10,000 lines a second, a program kept one tmpfs full, and a second member was killed 2 s later. Before, nothing was written in the 25 s watched. Now writes resumed 3.5 s after the kill. That is one run each.

**Cost.** On ext4, a durable append of 4 or 64 KiB takes the same time, within 5%, and one of 256 KiB takes 8% longer. Three nodes on three shared cores took 415,000 to 445,000 lines a second in six runs, against 423,000 to 523,000 without the room.
The medians differ by 4%, which is less than the runs do. At 6,000 and 60,000 lines a second no difference showed.

**What is left** is a disk that really stores nothing: a broken one, a full one that copies on write or lacks `fallocate`, or one whose shard saved more than that room before the death.

**The two histories.** A is good, B is dead, and C stores nothing. Say that A went on with a new member, and the two saved a line. A then restarts on an old disk, beside B and a restarted C, and out of the others' reach.
None of the three has stored the later epoch, so they look as if the shard had waited, and would answer complete without the line. So the shard does wait, for B or for C's disk. Searches stay complete, and writes go to other shards.

**Tests.** `TestEmptyNodesTakeOverFromADeadOneAndOneThatIsKeptFull` and `TestADeadNodeBesideADiskThatStoresNothingWaitsForEither` in `internal/testing/sim`.
