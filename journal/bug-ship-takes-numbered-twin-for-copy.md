# `ship` skips a numbered log that is rewritten with its neighbour's text

State: open

**Found by** an independent tester of `ship`.

**How it showed.** `worker` and the younger `worker-1` were both named, and a job rewrote both with the same lines. Only one copy was stored, and `ship` exited 0.

**Cause.** By its name, its age and its text, `worker-1` is exactly what rotation would have made of `worker`.

**Fix.** None has been tried. That `worker-1` was itself sent as a log before could count against its being a copy.

**Test.** `TestAYoungerNamedLogWithItsNeighboursTextIsSent` in `internal/write/ship`.
