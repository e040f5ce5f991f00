# A line that was lost at the time of a delete comes back from a backup

State: fixed

**Found by** an independent tester of the operator's tools, in the cost of [another fix](bug-restore-leaves-out-revived-lines.md).

**How it shows.** A secret expires, and the cluster's own backup brings it back. Its shard's disks are lost, the loss is accepted, and the secret is deleted, which finds nothing. The next restore brings it back, with no notice.
Before that fix the restore left it out, with every other line that had once expired. A lost line that had never expired has always come back in this way.

**Cause.** A delete is the list of lines that one search found, and its query is not kept. The lineage says that these batches were live, and does not learn of their loss.

**Why a restore cannot be exact by itself.** Take a backup with the lines `pin 1111` and `pin 2222`, both lost. In one history the operator deletes `1111`, and in the other `2222`. Each delete finds nothing.
A right restore brings back the second line in the first history, and the first in the second, so the cluster's disks must differ by the query. Whatever form that takes, hashed or sealed with a key that the cluster has,
whoever holds those disks can restore a backup of guesses and see which is left out. That recovers a PIN, a name or an address, and a delete promises that its text leaves the disks.
So the two histories must look alike, and a restore can only bring back both lines, or neither. Neither would lose a saved line that no delete matched, which is worse.

**What failed.** A notice was built. Each delete recorded the time of the last accepted loss, the first after a loss was listed even if it found nothing, and a restore said to repeat the delete if a backup might have lines that were lost then.
It removed no line, could be needless, and was missing for an earlier release's deletes. It took one more field in the map's deletes and in the manifest.

An independent tester found that it broke a rolling upgrade of any cluster that had accepted a loss. The new field was within the map's sum, and the release before drops it, so control took such a member's map for a rival and began a recovery.
With a node down that did not end: every delete was refused, and the retention removed nothing. So it was not released.
With the field left out of the sum, the tester's script passed its one run. A map that is recovered from such a member may still lack the time, and there was no time to test that.

**Fix.** [The delete now keeps its query](../../cluster/delete-rules.md), encrypted, and the gateway applies it to each batch that it restores. The argument above holds for whoever also has the key, and that price is now paid, unless the operator gives `--forget-query`. A restore then says to repeat the delete.

**Test.** `TestALineThatWasLostAtADeleteStaysDeleted` in `internal/cluster/backup`.
