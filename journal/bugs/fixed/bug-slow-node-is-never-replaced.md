# A slow or crash-looping node is never replaced

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** A node with fsyncs of 1 s was added and dropped every 7 s. A crash loop threw away its replacement's copy each time.

**Cause.** A returning node always displaced the learner, and each return began the grace again.

**Fix.** It does so once. With a slow disk, or after three failures in 5 minutes, it is the last resort. See
[repair that waited for the wrong node](../../cluster/slow-and-full-disks.md#repair-that-waited-for-the-wrong-node).

**Cost.** Such a node's replicas are copied sooner.

**Test.** `TestANodeThatReturnsSlowIsReplaced`, `TestACrashLoopCannotBlockRepair` in `internal/cluster/placement`.
