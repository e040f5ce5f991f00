# `ship` repeats the kept lines of a log that is trimmed at its head

State: open

**Found by** a test of the real programs.

**How it shows.** After `tail -n 20 log >t; mv t log`, 75 lines of 55 are stored. The run exits 1, and warns only of a loss.

**Cause.** A cursor's checksums run from the first byte, so a text is recognised only from its start.

**Why it stays.** No fix was built. Only the last 512 lines have checksums of their own, and 8 in a resting log, so a longer tail cannot be shown to be sent. To skip it on less could lose lines that an edit has added.

**Test.** `TestALogThatIsTrimmedAtItsHeadIsStoredOnce` in `internal/write/ship` is expected to fail.
