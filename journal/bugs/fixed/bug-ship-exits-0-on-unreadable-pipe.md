# `ship --follow` exits 0 on a pipe that it cannot read

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** It said that it could not read its input, sent nothing, and exited 0.

**Cause.** A following run never looked at its problems.

**Fix.** A pipe that fails ends the run with 1.

**Cost.** None.

**Test.** `TestAnUnreadablePipeFailsAFollowingRun` in `internal/write/ship`.
