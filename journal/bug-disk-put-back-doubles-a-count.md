# A lost disk that is put back after shards were added doubles a count, until control hears of it

State: open

**Found by** a developer, by reading, beside [the same steps with a delete](bug-disk-put-back-after-a-loss.md). It was then shown on real processes.

**How it showed.** Keyed lines are dated an hour ahead. Their shard's nodes start on empty disks, the loss is accepted, shards are added, and the lines are sent again. One node is then started on its old disk.
A complete count had most of those lines twice, for good.

**Cause.** The growth's survey did not see the lost lines, so their second copies went to the new shards. Neither copy is marked as diverted, and counts drop only those that are.

**Fixed in part.** A replica that has missed a loss tells control so. If the shard has been fenced since any loss, control marks it as strayed,
and counts [work out each batch's true home](bug-missed-growth-counts-retries-twice.md). So a count is too high only until that map reaches the gateway: a moment, or as long as control is down.

**Cost.** That of strays, and only once such a disk is back.

**Left to try.** Mark the shard at every growth that follows a loss. That closes the gap, but slows every count of each such cluster, though hardly any gets a disk back. It was not built.

**Test.** `TestADiskThatIsPutBackDoublesNoCount` in `internal/server/node` has the fixed part, and `TestADiskThatIsPutBackDoublesNoCountBeforeControlHearsOfIt` the rest.
