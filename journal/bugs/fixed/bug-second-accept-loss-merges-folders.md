# A second `accept-loss` merges two folders that deny each other

State: fixed

**Found by** an independent test of [the fix for unlabelled folders](bug-unvouched-folder-spreads.md). It was seen once.

**How it showed.** At the upgrade from 0.1.0, one node has another cluster's folder, one is sound, and the third is dead. Both folders stay closed, also after `accept-loss`. A second `accept-loss` gives up both nodes, and complete answers then have the other cluster's lines.

**Cause.** A folder whose node was given up may be the last copy, so it is opened without asking. And `status` says only that each node waits for the other. The reason is in their logs.

**What failed.** Two earlier fixes, which that page describes. One that kept more folders closed stranded a shard's only copy.

**Fix.** A closed folder's report says whether a fellow has denied it. `status` then names both nodes, and `accept-loss` leaves that shard alone and says which folder to look at.
A node that was given up all the same, as by an earlier control, asks the other given-up nodes. Only a folder that has no label either can deny it: one with a label may be a replica from after an earlier loss, which never met the last copy.

**What is left.** A given-up node waits for no silent one, since that may never return. So a foreign folder is still opened if its node is away while the loss is accepted, and comes back later.

**Test.** `TestNoLossIsAcceptedWhileTwoFoldersDenyEachOther` in `internal/server/node`, and `TestTwoFoldersThatDenyEachOtherStayClosedThoughBothAreGivenUp` in `internal/cluster/identity`.
