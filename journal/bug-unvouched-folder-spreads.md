# Another cluster's folder is taken at the upgrade from 0.1.0, if its node starts first

State: fixed

**Found by** a review of the costs of [labels](identity.md#folders).

**How it showed.** A node had another cluster's `shards/`, and was upgraded over 30 s before its fellows. It gave the folder a label, and complete answers then had the other cluster's line.
A shard with two members, or with one fellow down, took the folder as well.

**Cause.** A folder with no label was accepted unless two fellows disowned it, so silence counted in its favour.

**Fix.** It stays closed, with no label, until a fellow says that it has met it. If two disown it later, it is set aside then. The node's other shards do not wait.

**What is left.** Release 0.1.0 names no cluster in a folder. So two members that both have the other cluster's folders look just like two sound ones beside a stranger.
A folder with no fellow to ask, as after `accept-loss`, may be the last copy, and is opened.

**Cost.** If both fellows are dead at that upgrade, the replica gives no lines to partial answers, and `accept-loss` waits 2 minutes.

**Test.** `TestAnotherClustersFoldersAreSetAsideIfTheirNodeIsUpgradedLongBeforeTheRest` in `internal/server/node`, and `TestAnUnlabelledFolderWaitsForAFellowsWord` in `internal/cluster/identity`.
