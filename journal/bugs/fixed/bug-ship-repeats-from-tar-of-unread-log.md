# `ship` repeats lines from a tar archive of a log with unread lines

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A log is packed into a tar archive that `ship` is given too, before it has read all of the log. If the log then grows, 3,516 lines are stored for 3,020, with a notice.
If a second archive is made and the log is truncated, 3,046 are stored for 1,526, with none.

**Cause.** A member is skipped only as far as a checksum of sent text shows. In the first case it is likely that none falls at the member's end. In the second, an archive does not wait for another that has the same lines.

**Fix.** [The rule for tar archives](../../ingest/ship-guesses-less.md#tar-archives) leaves such an archive unread, says so and exits 1. To skip a member on less than a checksum [had lost lines](bug-ship-and-archive-leave-lines-to-each-other.md).

**Test.** `TestANamedTarArchiveOfALogThatStaysRepeatsNoLine` in `internal/write/ship`.
