# A lost disk that is put back after added shards and a restore doubles unkeyed lines in counts

State: fixed

**Found by** an independent tester of [the fix for keyed lines](bug-disk-put-back-doubles-a-count.md). Commit 1df2c7c has it too.

**How it showed.** Unkeyed lines are dated an hour ahead, and backed up. A loss is accepted, shards are added, the backup is restored, and the lost disk is put back. A search has 600 lines, and a complete count 850, for good.

**Cause.** A restore sent a batch of those times to the home that its ID gives. A count corrects the returning copy only if its stored home is one that the ID could give, and an unkeyed batch may lie on any old shard.

**Fix.** The restore asks what the count asks. A batch whose home its ID could not give has no key, so no retry will look for it, and it goes back to the shard where it was. The returning copy is then the same one.

**What was weighed.** Counts could give every batch that the survey cannot have seen the home of its ID. But the two copies of a diverted batch may differ in their arrivals, or lie on nodes of two releases.
They would then disagree on their home, and a count could drop both.

**What failed.** An independent tester of the fix ran one restore through gateways of two releases at once, and a count of 1,500 lines had about 2,000. They chose different shards, and a backup never waited for its own [claims](bug-two-restores-at-once.md).
Such a backup now claims under another name than an earlier release's, so the two take turns.

**Cost.** The two releases still choose differently, which is [an open bug](bug-unmarked-copy-doubles-a-count.md). The fix stays, since the bug that it ends takes only one loss and one release.
It also widened [the bug with another cluster's backup](bug-successor-and-disk-double-a-count.md), which is open.

**Test.** `TestADiskThatIsPutBackAfterARestoreDoublesNoCount` in `internal/server/node`, on real processes, and `TestARestoredBatchAndItsLostCopyAgreeOnTheirHomeAfterGrowths`
and `TestABackupFromBeforeAGrowthWaitsForAnEarlierReleasesRestoreOfIt` in `internal/cluster/backup`.

**Since then,** a restore has come to [need an empty target](../../cluster/restore.md), and the test is `TestWhichClustersMayTakeARestore`.
