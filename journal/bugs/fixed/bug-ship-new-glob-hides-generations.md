# `ship` skips compressed generations after an upgrade, or when a name is widened to a glob

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `app-2027-01-07-2.log.gz` was never sent, and ship exited 0.

**Cause.** The fix for dated names took the file for a log of the glob, which was new, and not for a generation of `app.log`.

**Fix.** A file is wanted from when the first of its possible logs was asked for. A glob that found a log for 0.1.0 dates from its last run.

**Cost.** None.

**Test.** `TestVersion1StateUnderAGlobFindsCompressedGenerations`, `TestAWiderGlobKeepsALogsGenerations` in `internal/write/ship`.
