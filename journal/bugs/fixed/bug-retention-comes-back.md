# A retention that was turned off comes back and deletes lines

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Control was emptied, and first heard a node that had missed `retention off`.

**Cause.** Maps were ordered by one version, which holds only within one unbroken control. The stale map counted on, and won every merge.

**Fix.** Each setting has an order of its own, and a recovered control deletes nothing until every node has reported. See
[what a recovered control may do](../../cluster/recovered-settings.md).

**Cost.** About 25 bytes a heartbeat. With a node gone for good, retention waits for `admin end-recovery`.

**Test.** `TestAnOldRetentionDoesNotComeBack`, `TestNothingExpiresUntilEveryNodeHasReported` in `internal/cluster/control`.
