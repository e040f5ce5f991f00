# A loss accepted on a map that missed a growth makes counts too high

State: open

**Found by** an independent tester of replication. It came with the fix that lets [such a loss stand](bug-loss-on-a-recovered-map.md), before which the first copies were lost.

**How it shows.** Control is recovered from nodes that missed a growth, and a loss is accepted. Keyed requests are saved, the other nodes return, and the requests are sent again. A complete count has 210 of 120 lines. Searches are right.

**Cause.** The merge brings back the growth, with its old times. Those give the retries other homes, and neither copy is marked as diverted.

**Left to try.** Survey the old shards again after such a merge, and mark as diverted the batches that are not at home. It was not built.
Keeping those times on the old shards would move the homes of batches that were saved beyond the cut. A refusal has nothing to go by, since the recovered map has no sign of the growth.

**Test.** `TestAGrowthThatARecoveredMapMissedMovesNoHome` in `internal/model/shardmap`.
