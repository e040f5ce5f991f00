# A check says that a part may be missing when the parts are spread over the day

State: fixed

**Found by** an independent tester of the operator's tools, in [the fix that names a missing part](bug-check-misses-two-holes.md).

**How it showed.** Two parts began at 00:00 and 16:00 of each day. Every check and restore of them all said that one might be missing. No line was affected.

**Cause.** A shard was named if its last backup began before the middle of another shard's last two. That takes a round's parts to begin close together.

**Fix.** It must also have fewer backups than the other, counted from the last growth. It is named in any case if the other has had two since its last began. So no shard is named that was not before.

**What was weighed.** The second condition alone misses a part that would have begun just after another. Nothing in a manifest says which round it is of.
So a set that begins in the middle of a round can still get the notice, whose time is right. A part that begins over half an interval after the first is named only once another has had two backups since.

**Test.** `TestCover` in `internal/cluster/backup`.
