# On one shard, a second restore leaves a resent request its first arrival, so its lines go early

State: fixed

**Found by** the author of the fix for [restores of a resent request](bug-restore-keeps-first-arrival.md).

**How it shows.** A keyed request was saved, expired, and was saved again. Its two arrivals are restored into a cluster of one shard, before its retention is set: by two commands, or by one from two clusters' backups.
The lines then go a retention after the first arrival.

**Cause.** A later arrival could be stored only on a shard that lacks the batch.

**What failed.** Storing the later copy under the batch's next ID [was built for senders](bug-outlived-copy-has-nowhere-to-go.md), and gave each line twice.
A sender was then made to wait until the first copy has expired. A restore cannot wait so, since with no retention it never does.

**What failed next.** [Renewing the copy in place](../../replaced/renewals.md) was built, and both tests passed with it. It made tails skip lines and backups hang, and stopped restores that work without it, so it was dropped.

**Fix.** [A later copy replaces an earlier one](../../storage/batch-index.md). A restore's write lets no copy stand that arrived before the backup's, so the shard that holds the batch
keeps the latest arrival, in whatever order the backups come. A restore no longer reads its backups through to find such pairs.

**Test.** `TestASecondRestoreGivesAResentRequestItsLaterArrivalOnOneShard` and `TestTheLaterOfTwoClustersArrivalsIsKeptOnOneShard` in `internal/cluster/backup`.
