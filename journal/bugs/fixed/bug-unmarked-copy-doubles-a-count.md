# A restored copy that counts do not look for doubles unkeyed lines

State: fixed

**Found by** an independent tester of [one fix](bug-restore-and-disk-double-a-count.md), who showed it on real processes.

**How it showed.** A complete count is too high. Searches are right.
Unkeyed lines that are dated ahead are lost, and shards are added. An earlier release and this one both restore them, and the first copy is out of sight: on a lost disk that is put back later, or in a stalled gateway's write. 200 lines counted as 282, for good. The same follows an earlier release's restore alone, once the first lost disk is back.

**Cause.** Nothing but its place recorded the home of a batch with no key, and two builds guessed differently. The earlier was a6ec326, which was never released.

**What failed.** Having counts go by IDs alone [was built for another cluster's backup](bug-successor-and-disk-double-a-count.md), and undone.

**Fix.** [Every new batch's home follows from its ID](../../ingest/own-keys.md#homes), so there is nothing to guess. That build can no longer join a cluster. Copies that it has already made are not mended, and go with the retention.

**Test.** `TestEveryRestoreAgreesOnTheHomeOfABatch` in `internal/cluster/backup`.
