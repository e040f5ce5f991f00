# A loss accepted on a map that missed a growth makes counts too high

State: fixed

**Found by** an independent tester of replication. It came with the fix that lets [such a loss stand](bug-loss-on-a-recovered-map.md), before which the first copies were lost.

**How it showed.** Control is recovered from nodes that missed a growth, and a loss is accepted. Keyed requests are saved, the other nodes return, and the requests are sent again. A complete count had 210 of 120 lines. Searches were right.

**Cause.** The merge brings back the growth, with its old times. Those give the retries other homes, and neither copy is marked as diverted. The shard also stayed without the growth's fence.

**Fix.** Control fences a shard that an open growth has passed by, and records the time in the map. Each count then carries that time and the growths. For a batch that arrived or is dated before it, and whose stored home fits an earlier
number of shards, the node works out the true home, and counts the batch as a diverted one if that is elsewhere. No stored batch changes. A cluster that is already in this state is mended when its control is upgraded.

**What failed or was guessed wrong.** These were only reasoned about:

- Keeping those times on the old shards. That moves the homes of the batches that were saved in the other history.
- Refusing. The recovered map has no sign of the growth.
- Applying the rule on the fenced shard alone. A copy that had been diverted to another shard would then name another home, and each would be left to the other.

**Left.** Tails needed [a fix of their own](bug-tail-repeats-a-stray.md).

**Cost.** None unless it happens. Then, until the retention has passed, every count reads the headers of the batches that it covers, and treats as diverted the strays and some unkeyed batches of those times.
A count of very many can be partial. The time has a margin of 10 minutes, for the fence to reach the replicas. Gateways of earlier builds count as before, and nodes of those builds [are left out of counts](bug-mixed-builds-miscount-strays.md). Speed was not measured.

**Test.** `TestAGrowthThatALossMissedCountsNoRetryTwice` in `internal/server/node`, on real processes. `TestALossThatMissedAGrowthIsFencedLate` and `TestTheCopiesOfAStrayAgreeOnItsHome` in `internal/model/shardmap`. The tester's script now counts 120.
