# A reboot that takes the controller with it, soon after a node's death, leaves their shards missing

State: fixed

**Found by** an independent tester of the [deferred commit](../../cluster/deferred-commit.md), which brought it in.

**How it shows.** A node is killed. Ten seconds later a second node and the controller are killed together, and both return, the node with no receipt. One machine's reboot does that, if it runs both.
Their shards are missing until the first node returns, or the loss is accepted. No line is lost. Without the deferral they served again 0.3 s after the return.

**Cause.** Only the controller's memory had the reports that allowed the commit. Without it, the rebooted replica must prove itself from the dead one too.

**Fix.** The other control members [keep those reports](../../cluster/legacy.md) for the next controller.

**Cost.** The shard serves about 2 s after the election. If most of control restarts too, as in a loss of power everywhere, nothing is left but disks, and the case is [undecidable](../undecidable/bug-reboot-beside-dead-peer.md).
The deferral widens that window from about 5 s to 25 s.

**Test.** `TestAPairServesAfterOneRebootsWithTheController` in `internal/server/node`, and `TestOneOfAPairRebootsAlongWithTheController` in `internal/testing/sim`.
