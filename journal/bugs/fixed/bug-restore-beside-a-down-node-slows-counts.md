# A restore while a node is down makes a grown cluster's counts slow, and partial

State: fixed

**Found by** an independent tester of [the fix that caused it](bug-disk-put-back-doubles-a-count.md). No release had it.

**How it showed.** A cluster grows and takes 800,000 unkeyed requests. A backup is restored while a node is down, and the node returns. Counts that took 0.01 s then took 1 to 2 s, and some were partial.

**Cause.** A replica that has missed a restore's doubt reports as a lost disk does. Control assumed that a restore might hide a loss from before the growth, and marked the shard as strayed
until the time of the restore. So a share of all unkeyed batches since the growth passed for strays.

**Fix.** Control marks a shard only if [a loss came before its fence](bug-second-loss-hides-strays.md). The time is no later than the growth's, since all that a survey missed had arrived by then.

**Cost.** None. After a loss and a later growth, such a restore still marks the shard, and counts then read the headers of their batches.

**Test.** `TestOnlyADiskThatASurveyMissedMakesStrays` in `internal/model/shardmap`.
