# A reboot that takes the controller with it, soon after a node's death, leaves their shards missing

State: open

**Found by** an independent tester of the [deferred commit](deferred-commit.md), which brought it in.

**How it shows.** A node is killed. Ten seconds later a second node and the controller are killed together, and both return, the node with no receipt. One machine's reboot does that, if it runs both.
Their shards are missing until the first node returns, or the loss is accepted. No line is lost. Without the deferral they served again 0.3 s after the return.

**Cause.** Only the controller's memory had the reports that allowed the commit. Without it, the rebooted replica must prove itself from the dead one too.
The first 5 s or so after a death are [undecidable](bug-reboot-beside-dead-peer.md). The next 20 s are a choice.

**Why it stays.** In those 20 s the deferral saves a shard whose first node comes back while a second is away, as in restarts that overlap. That is likelier than a death for good just before the controller's reboot.
Nothing is deferred while a control member is down, so a whole machine's death in a cluster of three is not affected.

**Left to try.** Commit at once where one of the pair shares the controller's machine. That gives up the deferral for those shards, and does not help when all machines lose power. Storing the reports [is unsound](deferred-commit.md#options).

**Test.** `TestOneOfAPairRebootsAlongWithTheController` in `internal/testing/sim`.
