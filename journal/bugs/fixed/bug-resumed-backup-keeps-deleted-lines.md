# A resumed backup keeps lines that were deleted meanwhile

State: fixed

**Found by** an independent tester of the operator's tools, by reading.

**How it showed.** A backup ended unfinished, lines were deleted, and the same command was run. The shards from the first run still had the text.

**Cause.** A backup resumed whatever had happened since it began.

**Fix.** It notes how many deletes the cluster has, and reads every shard again if that has changed.

**Cost.** One more key in `unfinished.json`.

**Test.** `TestAResumedBackupLacksTheLinesThatWereDeletedMeanwhile` in `internal/cluster/backup/command_test.go`.
