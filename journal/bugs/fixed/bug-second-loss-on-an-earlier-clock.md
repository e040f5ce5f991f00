# An accepted loss is undone by an earlier one that control has missed, if its clock has gone back

State: fixed

**Found by** the author of the fix for [a loss on a recovered map](bug-loss-on-a-recovered-map.md).

**How it showed.** Control recovers from a map that lacks an accepted loss, and you accept another while its clock shows an earlier time than it did at the first. When the nodes of the first return, their map wins the merge.
The second doubt vanished, and answers were complete without the lines saved since. With the clocks only seconds apart, the second loss's members also deleted their replicas.

**Cause.** A loss takes the time as its epoch, and the higher epoch won, whatever it knew.

**Fix.**

- When a recovery would replace a shard's entry by one that shows no sign of knowing its latest doubt, control starts the shard over above both. The nodes of both become members or are given up, and a new doubt keeps answers partial.
- A replica keeps its files when it is shown an epoch whose latest doubt cannot follow from its own.
- A member that is cut off from control takes no such map from a node.
- A loss's epoch is the time in microseconds. If the clock is behind the epochs, the loss skips as many as its fraction of a second has. So two losses share an epoch only if their clocks agree to the microsecond within the second.

**What failed or was guessed wrong.** That the replicas were deleted however far the clock had gone back: with an hour between the clocks they were kept and copied.
The first build took a shared doubt for a sign of one history. But an acknowledgement keeps the doubt that reaches furthest, which with a clock gone back is an older one that both histories have. A loss's doubt now always reaches furthest.
The merge itself cannot mend this, since every member merges maps and only control may issue an epoch.

**Cost.** A map does not record all of its losses. So if a recovery meets maps from before and after a second acknowledged loss of one history, the operator must acknowledge once more.
A gateway that missed such a loss and its acknowledgement answers partial until it reaches control. After a loss, an epoch has sixteen digits and takes 3 more bytes.

**Test.** `TestALossOnALaterClockUndoesNoneThatCameAfterIt` in `internal/server/node`, on real processes, with the first loss written into the nodes' maps. `TestAMergeUndoesNoLossWhateverTheClocksSaid` and `TestAMergeOfOneHistoryStartsNothingOver` in
`internal/cluster/placement`, `TestAReplicaOfAnOutrankedLossGivesBackItsLines` in `internal/replication/replica`, and `TestANodesMapUndoesNoAcceptedLoss` in `internal/cluster/agent`.
