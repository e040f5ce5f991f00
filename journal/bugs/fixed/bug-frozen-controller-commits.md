# A controller that was frozen can commit a shrink that has since been undone

State: fixed

**Found by** a review of the costs of [deferred commits](../../cluster/deferred-commit.md).

**How it could show.** A controller defers a commit, and its machine is frozen. Another undoes the shrink, and lines are saved on the node that came back. One control member then starts on an old disk, and the third is away.
The first thaws, has a quorum in its old term, and commits. The pair could then answer without those lines.

It was reasoned, and shown only for the controller beside a real etcd. In two runs on real processes, a stopped controller found the later term in its sockets and stepped down. A frozen machine has no such messages.

**Cause.** What a controller has in memory is true only if no other has led meanwhile, and it took etcd's word for that.

**Fix.** A controller that finds that it has not run for 4 s, by either clock, commits nothing, vouches for nothing, and ends. Its successor takes up only [what a majority has kept](../../cluster/legacy.md).

**What was weighed.** Ending it whenever etcd fails to confirm its lead would leave control with slow disks no controller. Forgetting only the deferred commits would leave its other knowledge, and the heartbeats in its sockets.

**Cost.** A pause of all of control, or a forward jump of the controller's clock, now costs what an election does. A freeze between the check and the commit, or one that neither clock shows, is still not seen.

**Test.** `TestAControllerThatWasFrozenCommitsNothingAndVouchesForNothing` in `internal/cluster/control`.
