# A tail with a costly expression never gets past one batch

State: fixed

**Found by** an independent tester of reads.

**How it showed.** With an expression that takes 22 s on one batch, the shard stayed missing for good, with neither lines nor a
gap.

**Cause.** Each round began the batch again, and was given up after 0.9 s.

**Fix.** The match of such a batch is a coroutine, which runs only while a round drives it. The node parks it between rounds, by
query and batch, so it also outlasts a reconnection. Meanwhile the shard is listed as missing.

**What failed or was guessed wrong.** A place inside the batch, kept in the cursor, was considered and not built: one line of 1
MiB can take as long as a batch.

**Cost.** A node parks up to 32 matches for 30 s, each with a snapshot. Further costly tails wait until one of those ends.

**Test.** `TestOneLineMayTakeManyRounds` and `TestParkedMatchesAreBounded` in `internal/read/explore/tail_job_test.go`.
