# A backup that has both arrivals of a request is restored with the first, so its lines go early

State: fixed

**Found by** an independent tester of [the fix for two backups](bug-restore-keeps-first-arrival.md).

**How it showed.** Requests were sent again after their retention, and one cluster held both copies. Its backup went into a cluster of two shards, which was given the same retention.
In 3 runs of 5, only 0 to 230 of 400 lines were left before their time.

**Cause.** A backup's files are written at once. Neither copy found the other in the cluster, so both went to the home shard, which kept whichever came first.

**Fix.** The command reads such a backup through first, and writes only each batch's latest copy. It did so already for a cluster of one shard.

**Cost.** A backup with `repeated_lines` is read twice more. That was not timed.

**Not covered.** Two commands that run at the same moment, each with one of the copies, can still race. That was not tried.

**Test.** `TestABackupWithBothArrivalsIsRestoredWithTheLater` has the race, and `TestTheEarlierOfTwoCopiesInOneBackupIsSuperseded` the rule. Both are in `internal/cluster/backup`.
