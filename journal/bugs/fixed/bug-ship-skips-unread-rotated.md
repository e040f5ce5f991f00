# `ship` never sends a file that it had seen but not read, once that file rotates

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** With its outbox full, ship saw a log of 100 lines and was killed. The log was rotated. The next run sent none of them, and exited
0.

**Cause.** A cursor was saved only once something had been read, so the rotated file looked older than the request to ship it.

**Fix.** Every file that is seen gets a saved cursor. See [ship-files-and-copies.md](../../ingest/ship-files-and-copies.md).

**Cost.** None.

**Test.** `TestAFileSeenButNotReadSurvivesRotation` in `internal/write/ship`.
