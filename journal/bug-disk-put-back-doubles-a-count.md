# A lost disk that is put back after shards were added doubles a count

State: open

**Found by** a developer, by reading, beside [the same steps with a delete](bug-disk-put-back-after-a-loss.md). It was then shown on real processes.

**How it shows.** Keyed lines are dated an hour ahead. Their shard's nodes start on empty disks, the loss is accepted, shards are added, and the lines are sent again. One node is then started on its old disk.
A complete count has most of those lines twice.

**Cause.** The growth's survey did not see the lost lines, so their second copies went to the new shards. Neither copy is marked as diverted, and counts drop only those that are.

**Left to try.** Mark the batches that come back as diverted from their new home. That means rewriting them on the disk that brings them, and telling keyed batches from the others, which their IDs do not. It was not built.

**Test.** `TestADiskThatIsPutBackDoublesNoCount` in `internal/server/node`.
