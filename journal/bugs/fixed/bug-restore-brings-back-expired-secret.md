# A restore brings back lines that had expired when they were to be deleted

State: fixed

**Found by** a review of what the manual said that a delete leaves.

**How it showed.** A secret's older lines had passed the retention when `admin delete` ran. The restore of an older backup saved them anew, and searches showed them for a whole retention.

**Cause.** A delete's record lists the lines that a search found, and a restore [renews expired lines](bug-restore-skips.md).

**Fix.** A restore leaves out the batches that arrived before the horizon of a delete in their own cluster, and says how many lines those are. A backup notes that horizon,
so this also holds for an older backup that is restored beside it into another cluster. `--with-expired` restores them, since nobody can tell which of them matched.
A sender's retry of a request that has expired is a new arrival, like any line that comes after the delete.

**What was weighed.** Refusing the restore would refuse nearly every one, since a full backup's oldest lines expire at once.

**Cost.** Undoing a mistaken retention needs `--with-expired` if a delete came in between. The manifest has one more key.

**Test.** `TestLinesThatHadExpiredAtADeleteAreNotRestored` in `internal/cluster/backup`.

**Since then** [a delete keeps its query](../../cluster/delete-rules.md), which has replaced this fix. `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup` has replaced the tests of the lineage.
