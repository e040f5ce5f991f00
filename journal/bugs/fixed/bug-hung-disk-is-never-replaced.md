# A node whose writes hung was never replaced

State: fixed

**Found by** an independent test of disks.

**How it showed.** Its shards dropped it, chose it again as their learner, and stayed on two copies for good. `status` said nothing of a disk.

**Cause.** Only syncs were timed, and a replica that is stuck in a write never begins one.

**Fix.** `vfs.Hangs` times the writes themselves, so a busy lock cannot pass for a hung disk. While one has been out for 10 s, the node reports all its replicas as failing.

**Test.** `TestADiskIsHungOnlyWhileAWriteIsLongOverdue`.
