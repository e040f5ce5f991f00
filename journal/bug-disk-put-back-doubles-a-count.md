# A lost disk that is put back after shards were added doubles a count, until control hears of it

State: open

**Found by** a developer, by reading, beside [the same steps with a delete](bug-disk-put-back-after-a-loss.md). It was then shown on real processes.

**How it showed.** Keyed lines are dated an hour ahead. Their shard's nodes start on empty disks, the loss is accepted, shards are added, and the lines are sent again. One node is then started on its old disk.
A complete count had most of those lines twice, for good.

**Cause.** The growth's survey did not see the lost lines, so their second copies went to the new shards. Neither copy is marked as diverted, and counts drop only those that are.

**Fixed in part.** A replica that has missed a loss tells control so. If the shard has been fenced since any loss, control marks it as strayed,
and counts [work out each batch's true home](bug-missed-growth-counts-retries-twice.md). So a count is too high only until that map reaches the gateway: a moment, or as long as control is down.

**Cost.** That of strays, and only once such a disk is back.

**What failed.** Marking the shard at every growth that follows a loss was built, and the test of the rest passed. But hardly any such cluster gets a disk back, and each would pay until the retention had passed the loss, or for good if it has none.
A count of 4 million lines in 40,000 batches took 11 to 13 ms of the nodes' processors, against 1.5 to 1.9 ms, and 9 to 10 ms against 3 in all. Those are three runs of 100 counts each, on a shared machine. So it was dropped.

**What is left.** Nodes could remember which of their segments have no stray, which might make that mark cheap. It was not built.

**Test.** `TestADiskThatIsPutBackDoublesNoCount` in `internal/server/node` has the fixed part, and `TestADiskThatIsPutBackDoublesNoCountBeforeControlHearsOfIt` the rest.
