# `ship --follow` abandons a named pipe when its writer restarts

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Ship ran on with the pipe closed, and the writer hung.

**Cause.** The pipe was opened once.

**Fix.** It is opened again before the old descriptor is closed. A pipe that appears after the start is read too.

**Cost.** None.

**Test.** `TestAFollowedNamedPipeOutlivesItsWriters` in `internal/write/ship`.
