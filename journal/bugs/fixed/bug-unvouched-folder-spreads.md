# Another cluster's folder is taken at the upgrade from 0.1.0, if its node starts first

State: fixed

**Found by** a review of the costs of [labels](../../cluster/identity.md#folders).

**How it showed.** A node had another cluster's `shards/`, and was upgraded over 30 s before its fellows. It gave the folder a label, and complete answers then had the other cluster's lines.
A shard with two members, or with one fellow down, took the folder as well.

**Cause.** Release 0.1.0 names no cluster in a folder. One with no label was accepted unless two fellows disowned it, so silence counted in its favour.

**Fix.** The folder stays closed until a fellow has met it, or all have answered. A replica's proof waits for the same nodes, so no complete answer is delayed.
It is reported as an unproven replica that awaits the silent node. `status` names that node, and `accept-loss` counts the folder as a copy.

An answer now lists the shards of which the node has a replica that is not lost, and only such a fellow can deny a folder. Two emptied fellows that have met in another shard could otherwise have the only copy set aside.
If just one fellow denies a member's folder, either may be the stranger. Both stay closed, and their logs say so.

**What failed.** A first fix took an emptied fellow for a silent one, so a pair's only whole copy stayed closed. It reported that as a failing disk, which `status` advised emptying.
It also asked nobody about a node that had been dropped. It was undone.
The second fix at first opened every folder of a shard that starts over. An independent tester showed that `accept-loss` then merged two that deny each other. It now only ends the wait for the nodes that it gives up.

**What is left.** Two members that both have the other cluster's folders look just like two sound ones beside a stranger. A folder that no fellow is left to deny, or whose node was given up, may be the last copy, and is opened.

**Cost.** A folder that waits gives no lines to partial answers. `Lineage` has two more fields, which earlier releases ignore.

**Test.** In `internal/server/node`: `TestAnotherClustersFoldersAreSetAsideIfTheirNodeIsUpgradedLongBeforeTheRest`, `TestAFolderThatWaitsForADeadFellowCountsAsACopy` and `TestEmptiedFellowsDoNotKeepTheOnlyCopyClosed`.
`TestAnUnlabelledFolderWaitsForItsFellowsWord` in `internal/cluster/identity` has each case.
