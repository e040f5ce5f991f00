# A lost disk that is put back later undoes a delete

State: open

**Found by** a developer, while fixing [the same for replaced nodes](bug-replaced-node-undoes-a-delete.md).

**How it showed.** A shard's nodes start on empty disks, and the loss is accepted and acknowledged. A delete finds nothing. One node is then started on its old disk,
and a complete search has the lines that the delete would have removed. [A count can be too high](bug-disk-put-back-doubles-a-count.md) after the same steps.

**Cause.** Every node had reported, so control knew of nothing to wait for. A disk on a shelf is as unknown to it as a backup.

**Why what is stored today is not enough.** A delete exists to take a secret off every disk, and its query is mostly that secret. So the cluster keeps no query, nor anything by which its members could test guesses.

| history | the disk's lines must |
| --- | --- |
| The delete's query matches them | go |
| It matches none of them | come back, since they were saved and this is their only copy |

In both the delete finds no line, and leaves every member in the same state. Nor can it be refused: nothing tells a disk on a shelf from one that was destroyed, so no delete could ever follow a loss.
The lines are kept, and running the delete again removes them.

**Left to try.** An independent tester showed that this argument does not rule out a fix. Neither idea has been built.

- Seal the query to a public key whose private half is only on the lost disk. Only that disk could then run the delete when it returns.
- Withhold the returning lines until an operator confirms them. Their loss has been accepted already, so that breaks no promise.

**Test.** `TestADiskThatIsPutBackBringsNoDeletedLine` in `internal/server/node`.
