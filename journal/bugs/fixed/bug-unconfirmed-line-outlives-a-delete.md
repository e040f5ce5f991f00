# A line that only a stopped node has outlives a delete

State: fixed

**Found by** a review of what the manual said that a delete leaves.

**How it showed.** A request reaches one replica, and is never acknowledged. That node stops, and a delete returns. When the node starts, its peers copy the line, and a complete search has it.

**Cause.** A delete is the list of lines that one search found, and no running replica had this one.

**What failed.** A refusal was built: control lists no delete while a node that has a shard's files is silent, since nobody knows what it holds. With one node of three stopped, every delete was refused
for the three minutes that the tests wait, and two tests of deleting beside a stopped node failed. So a secret's *saved* lines stay readable for as long as any node is away, for the sake of a line that nobody was promised.
That is worse, and it was dropped.

**What else was weighed.** A delete that goes ahead must decide about the batch when the node returns. The query is gone by then, as it has to be, so these look alike:

| history | the batch must |
| --- | --- |
| It matches, and only that node got it | go |
| It does not match, and was saved. The node stopped, and the other two disks went back to before it | stay, as it does today. It is the last copy |

So dropping the batches that the peers lack would let a delete remove saved lines that it does not match. No rule keeps the text out for certain, either: its sender was told to retry, and a retry after the delete is a new line.
Running the delete again removes it, once the peers have pulled it. `status` is healthy a little earlier: on real processes, a delete at that very moment missed the line in 4 of 7 runs, and one 2 s later in none of 12.

Two more ways were weighed, and not built. Neither is a whole fix.

- The delete could go ahead, and then fail until every node was back. It would remove no more lines, and scripts could not tell that from a delete that had left saved lines readable. Nor would its success be certain: the request may be in a paused gateway.
- A gateway could keep the query in memory, and run it again when the node returns. Held to lines that arrived before the delete, that would be sound. But the lines would show until then, and a restart would forget it.

**Fix.** [The delete now keeps its query](../../cluster/delete-rules.md), encrypted. The unconfirmed batch arrived before it, so the matching lines go and the others stay, on that node and on the peers that pull it.

**Test.** `TestAnUnconfirmedLineOnANodeThatIsDownIsDeletedToo` in `internal/server/node`.
