# Writes do not resume after two disks fill, though there is room again

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Freeing the first of two full disks brought no write in 60 s. Nor did adding three empty nodes.

**Cause.** Taking a member back needs an epoch that the other full disk could not store. With two full members, the planner started no copy.

**Fix.** Each node holds ballast for that epoch, gateways stop feeding the one good disk, and the planner copies first. See
[full disks](../../cluster/slow-and-full-disks.md#full-disks).

**Cost.** 4 MiB of disk a node.

**Test.** `TestTheFirstOfTwoFullDisksIsFreed` in `internal/testing/sim`; `TestEmptyNodesTakeOverFromFullOnes` in `internal/cluster/placement`.
