# A line that was lost at the time of a delete comes back from a backup

State: open

**Found by** an independent tester of the operator's tools, in the cost of [another fix](bug-restore-leaves-out-revived-lines.md).

**How it shows.** A secret expires, and the cluster's own backup brings it back. Its shard's disks are lost, the loss is accepted, and the secret is deleted, which finds nothing. The next restore brings it back, with no notice.
Before that fix the restore left it out, with every other line that had once expired. A lost line that had never expired has always come back in this way, as [the manual](../docs/deleting.md#what-stays) says.

**Cause.** A delete is the list of lines that one search found, and its query is not kept. The lineage says that these batches were live, and does not learn of their loss.

**What was weighed.** Nothing was built.

- An accepted loss could end the lineage's exemptions. The restore that mends a loss would then leave out saved lines that no delete matched, and a loss is worse. Lines that had never expired would still come back.
- A delete could keep its query, to run it on each restore. The query is the secret.
- A restore could say to repeat any delete that came after a loss. That removes no line, and the map would have to keep each loss's time, since an acknowledgement keeps only the last doubt.

Running the delete again after the restore removes the lines.

**Test.** `TestALineThatWasLostAtADeleteStaysDeleted` in `internal/cluster/backup`.
