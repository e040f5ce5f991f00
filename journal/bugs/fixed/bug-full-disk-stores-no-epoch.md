# Two full disks leave a shard unwritable for good, beside empty nodes

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Another program filled two of a shard's disks, 2 s apart, under load. The shard took no write again, though three nodes were empty and `status` said that it was being copied.

**Cause.** The first disk had spent its ballast, and could store no epoch. Control [copied the shard](bug-full-disks-block-writes.md), happened to drop the other full member, and had to undo that.
The first was then epochs behind, so the copy was never ready. And beside a full member, control dropped only one that was silent.

**Fix.** A member that says that its disk is failing, and has not stored the present epoch, is dropped as a silent one would be. As before, the other two must be proven, and some node must have room.
In the same run writes resume after 10 s.

**Cost.** None known.

**Test.** `TestEmptyNodesTakeOverFromAFullOneThatStoresNoEpoch` in `internal/cluster/placement`.
