# A lost disk that is put back later undoes a delete

State: fixed

**Found by** a developer, while fixing [the same for replaced nodes](bug-replaced-node-undoes-a-delete.md).

**How it showed.** A shard's nodes start on empty disks, and the loss is accepted and acknowledged. A delete finds nothing. One node is then started on its old disk,
and a complete search has the lines that the delete would have removed. [A count can be too high](bug-disk-put-back-doubles-a-count.md) after the same steps.

**Cause.** Every node had reported, so control knew of nothing to wait for. A disk on a shelf is as unknown to it as a backup.

**Why a list was not enough.** A delete exists to take a secret off every disk, and its query is mostly that secret. So the cluster keeps no query, nor anything by which its members could test guesses.

| history | the disk's lines must |
| --- | --- |
| The delete's query matches them | go |
| It matches none of them | come back, since they were saved and this is their only copy |

In both the delete finds no line, and leaves every member in the same state. Nor can it be refused: nothing tells a disk on a shelf from one that was destroyed, so no delete could ever follow a loss.
The lines are kept, and running the delete again removes them.

**What failed.** Withholding the returning lines was built. Every delete after a loss was listed in the map, and a replica that had missed both the loss and a delete served no search and no pull.
On real processes the secret stayed away. But so did the disk's 100 other saved lines, even when the delete had been of something else. The shard also had only two replicas that could answer, so it went missing with the next node.
Putting a disk back is done to get its lines, so that is worse, and it was dropped. A command to release them would bring the secret back with them, as today.

**What else was weighed.** An independent tester showed that the argument above does not rule out one design, which was not built. Each disk would have a private key, the query would be sealed to the keys of lost disks, and a returning node would run
the delete before it served. That needs new stored formats, helps no disk of today, and keeps every such query for good, readable by whoever finds that disk.

**Fix.** [The delete now keeps its query](../../cluster/delete-rules.md), encrypted, which tells the two histories apart. The returning replica hides what the rule takes before it answers, and its peers erase those lines as they pull the rest.

**Test.** `TestADiskThatIsPutBackBringsNoDeletedLine` in `internal/server/node`.
