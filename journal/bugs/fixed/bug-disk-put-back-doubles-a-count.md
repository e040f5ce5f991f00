# A lost disk that is put back after shards were added doubles a count

State: fixed

**Found by** a developer, by reading, beside [the same steps with a delete](bug-disk-put-back-after-a-loss.md). It was then shown on real processes.

**How it showed.** Keyed lines are dated an hour ahead. Their shard's nodes start on empty disks, the loss is accepted, shards are added, and the lines are sent again. One node is then started on its old disk.
A complete count had most of those lines twice, for good.

**Cause.** The growth's survey did not see the lost lines, so their second copies went to the new shards. Neither copy is marked as diverted, and counts drop only those that are.

**Fix.** If a loss came before a growth, every count carries the growths and the time of that loss. A node [works out the true home](bug-missed-growth-counts-retries-twice.md) of each batch that arrived before both,
and is dated in a time that the growth has not kept. The survey would have kept it, so such a batch was lost and has come back. A node remembers how many of each table's first batches the rule leaves alone, and counts a table with no stray as usual.

A replica that has missed a loss also tells control so, which marks the shard as strayed. Tails, the total of a backup, and gateways of earlier builds go by that mark alone.

**What failed.**

- The mark alone left counts too high until it reached the gateway: a moment, or as long as control was down.
- Marking the shard at every growth that follows a loss was right, but each count then read every batch's header: 11 to 13 ms of the nodes' processors, against 1.5 to 1.9 ms.
- The first form of the rule took any batch that was dated across a growth. Its test showed that unkeyed ones, sent ahead between two growths, passed for strays.

**Cost.** None unless a loss was accepted and shards were added afterwards, and none once the retention has passed that loss. Until then, the first count to meet a segment reads its batches' headers, and a node takes up to 7 MB to remember the outcome.
On 4 million lines in 40,000 batches, the first count after a restart took 25, 71 and 26 ms, against 10, 14 and 17 ms. Over 300 counts, each took 1.0, 1.6 and 2.1 ms of the nodes' processors, against 2.1, 1.2 and 1.6 ms.
Those are three alternate runs on a shared machine. On a quiet one, with half as many, a count took 1.00, 0.80 and 0.76 ms against 0.94, 1.03 and 0.81, and the first about 8 ms against 4 to 5.
Once such a disk is back, the cost is that of strays.

A count has one more field. A node of an earlier build skips it, and counts as before until control has set the mark. It is not refused, since that would make counts partial during an upgrade with no disk back.

[Unkeyed lines that were also restored](bug-restore-and-disk-double-a-count.md) needed a fix of their own.

**Test.** `TestADiskThatIsPutBackDoublesNoCount` and `TestADiskThatIsPutBackDoublesNoCountBeforeControlHearsOfIt` in `internal/server/node`, on real processes. `TestLostBatchesThatComeBackBetweenCountsAreCountedOnce` in `internal/read/search`.
`TestOnlyALossBeforeAGrowthMakesCountsLookForUnsurveyedBatches` and `TestOnlyABatchThatIsDatedAcrossAGrowthPassesForUnsurveyed` in `internal/model/shardmap` show what the rule leaves alone.
