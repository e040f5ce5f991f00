# On SIGTERM, `ship` drops lines that it has read from a pipe

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** 17 of 5,527 lines vanished in six restarts.

**Cause.** The goroutine that read the pipe could not be interrupted, and went on after the last commit.

**Fix.** It waits with `poll`, so it can stop. It then takes only the rest of the line, a byte at a time, and ship commits all that it took.

**Cost.** A stop waits up to one more second for the end of a line. A silent pipe is polled 20 times a second.

**Test.** `TestAStopLeavesEachLineInThePipeOrTheOutbox` in `internal/write/ship`.
