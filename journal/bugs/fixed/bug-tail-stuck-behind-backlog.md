# A tail that is behind on long lines never moves again

State: fixed

**Found by** an independent tester of reads.

**How it showed.** A tail was away while a shard took 66,000 lines of 4 KB. For the next minute it got no line and no gap, and a
new tail could not start on that shard.

**Cause.** A node replied only after 65,536 lines, a full credit or the log's end. The gateway gave a round 0.9 s and kept
nothing, so each round began at the same place. The second storage engine was quick enough to hide that for a simple query, but
the bound was still not one of time.

**Fix.** A node replies after 100 ms, or a quarter of its budget, with however far it has come. A step that needs much work is
abandoned and done in smaller ones. A new tail that has no time to match the last 8 s of batches lists them all as passed.

**Cost.** A costly query repeats up to two abandoned steps in a round.

**Test.** `TestABacklogIsReadInRoundsThatEachKeepTheirProgress` and `TestATailBeginsInOneRoundAfterCostlyLines` in
`internal/read/explore/tail_job_test.go`.
