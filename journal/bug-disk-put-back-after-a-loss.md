# A lost disk that is put back later undoes a delete, or doubles a count

State: open

**Found by** a developer, while fixing [the same for replaced nodes](bug-replaced-node-undoes-a-delete.md).

**How it showed.** A shard's nodes start on empty disks, and the loss is accepted and acknowledged. A delete finds nothing. One node is then started on its old disk,
and a complete search has the lines that the delete would have removed. By reading, a count can be [too high](bug-replaced-node-doubles-a-count.md) too, if shards were added
before the disk came back, and lost lines that were dated ahead had been sent again.

**Cause.** Every node had reported, so control knew of nothing to wait for. A disk on a shelf is as unknown to it as a backup.

**What a fix needs.** For the delete, the cluster would have to keep the query, which is often the secret itself, or throw away the only copy of saved lines.
So this half is left, and running the delete again removes the lines. For the count, batches that come back would have to be marked as diverted from their new home. That has not been tried.

**Test.** `TestADiskThatIsPutBackBringsNoDeletedLine` in `internal/server/node`.
