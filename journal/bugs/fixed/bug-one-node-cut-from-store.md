# One node that cannot reach the store makes cold searches partial

State: fixed

**Found by** an independent test of the archive under single faults.

**How it showed.** One node's requests to the store hung. Of 24 cold searches and counts, 11 were partial, though two replicas of each shard were well.

**Cause.** A request that waits for the store reports progress, so it was never hedged. It then answered without the cold lines.

**Fix.** The report also says if the store has owed the node a reply for 250 ms, and given none. After a fifth of the timeout, one other replica races that attempt. All 24 were then complete, in each of two runs. Earlier releases pass over the new field.

**Rejected by reasoning.** Racing every long cold read would double its downloads. A replica with an emptier cache could also win with a partial answer, for being over its budget.

**Cost.** While the store hangs for all nodes, each cold search waits on two replicas. `status` still does not name such a node.

**Test.** `TestAReplicaThatIsStalledByItsStoreIsRacedOnce` in `internal/read/scatter`, and `TestAStoreIsSilentOnlyWhileItOwesAReply` in `internal/storage/cold`.
