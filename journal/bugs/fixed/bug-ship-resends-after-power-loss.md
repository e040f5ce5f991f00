# `ship` sends a whole log again after the log lost its unsynced end

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A log of 1,000 lines lost 5 and gained 10. 2,005 were stored.

**Cause.** A cursor had no earlier place to fall back to.

**Fix.** Each of the last 512 lines has a checksum, and ship syncs a log once it has read that many. So a loss of power cuts the log where ship can go
on from the very line.

If the lines that are left carry no times, the file is sent again with a notice. Nothing tells them from the banner of a job that has rewritten its
log, which would be lost if they were skipped.

**Cost.** One sync of a log for each 512 lines, and at most one for each request.

**Test.** `TestALogThatLostItsEndIsNotSentAgain`, `TestAYoungLogThatLostMostOfItsLinesIsNotSentAgain` in `internal/write/ship`.
