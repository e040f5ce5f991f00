# A second `accept-loss` merges two folders that deny each other

State: open

**Found by** an independent test of [the fix for unlabelled folders](bug-unvouched-folder-spreads.md). It was seen once.

**How it shows.** At the upgrade from 0.1.0, one node has another cluster's folder, one is sound, and the third is dead. Both folders stay closed, also after `accept-loss`. A second `accept-loss` gives up both nodes, and complete answers then have the other cluster's lines.

**Cause.** A folder whose node was given up may be the last copy, so it is opened without asking. And `status` says only that each node waits for the other. The reason is in their logs.

**What failed.** Two earlier fixes, which that page describes. One that kept more folders closed stranded a shard's only copy.

**Left to try.** A node that was given up could ask the others that were. Or `accept-loss` could refuse while two folders deny each other.

**Test.** `TestTwoFoldersThatDenyEachOtherStayClosedThoughBothAreGivenUp` in `internal/cluster/identity` is expected to fail.
