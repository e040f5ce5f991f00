# A restored cluster stores a retry twice, if the first cluster had an election

State: fixed

**Found by** a test of [claimed eras](bug-unconfirmed-setting-wins.md) on real processes. They had caused it.

**How it showed.** A keyed request that had been made up for was sent again after a restore, and gave 40 lines for 20. Beside a missing shard, an `apply` that changed nothing gave keyed senders 503.

**Cause.** The backup's history of rules kept its eras, which were above the new cluster's. So every entry ended at the rules' present revision: none followed another, and all moved with each `apply`.

**Fix.** A restore gives the entries revisions of the new cluster, in order, and the last is that of the restore.
A recovery from an archive needs no such step, since it goes on from the old cluster's highest revision.

**Wrong guesses.** Raising the new cluster's era to the backup's also orders them, but uses an era that no majority has granted.

**Test.** `TestAnotherClustersHistoryKeepsItsOrderInAnyEra` in `internal/model/settings`.
