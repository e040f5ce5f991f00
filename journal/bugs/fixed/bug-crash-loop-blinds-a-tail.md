# After a crash loop of a whole shard, a busy tail goes on leaving out late lines

State: fixed

**Found by** an independent tester of [the fix for restarts](bug-restart-makes-tail-drop-late-lines.md).

**How it showed.** All three nodes were killed and started every 1.5 s, 26 times or more, during a backfill of 400 requests a second. After 30 s of health, tails still left out 1,360 to 1,997 of the last 2,000 lines, in 2 of 4 runs. They announced gaps, and repeated nothing.

**Cause.** A batch settles once a milestone that has it is 8 s old. Each save of the record dropped the milestones that were under 2 s older than the newest, so in runs that short none ever aged. The cursor filled, forgot batches under more than 9 logs, kept only the times of the oldest, and doubted those for good.

**Fix.** The record keeps the last 10 milestones, and thins only those before them. In a crash loop of 140 s on real processes, three tails left out 13,445 to 14,315 of 30,762 lines before, among them most of the last 2,000. With the fix they left out 0, 1 and 12 of 31,700, under gaps, and none of the last 2,000. Those few were not traced; they came during the loop, as a change of replicas allows.

**What failed or was guessed wrong.** The first test blamed the cursor's bound of 9 logs. That bound stays: it is reached only if a tail must forget unsettled batches in 10 runs within 8 s. The finder's script passed on a loaded machine, since the cursor never filled, so its loop was made longer.

**Cost.** The record holds up to 14 milestones, and not 8: under 1 KB more. Earlier releases read it. Speed was not measured.

**Test.** `TestBatchesSettleDuringACrashLoop` in `internal/replication/replica`. It replaces an expected failure that asked a cursor to place batches in 30 logs.
