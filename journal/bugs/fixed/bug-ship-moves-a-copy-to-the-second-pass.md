# `ship` stores lines an hour late, if their log is copied just after the clocks went back

State: fixed

**Found by** an independent tester of `ship`, in an unreleased fix for [the second pass](bug-ship-stores-second-pass-early.md).

**How it showed.** A log with local times and no zone was copied 10 minutes into the second pass of the repeated hour. Of 240 lines, 104 were stored an hour late, with no notice.

**Cause.** No text counted as older than its file. So the line of the first pass whose clock matched the copy's birth took the second pass, and those after it followed.

**Fix.** A line that is older than that moment shows the text to be a copy, whose order alone then counts.

**Limits.** A copy whose very first line was written an hour before the copying, to within 2 minutes, looks like a new log.

**Test.** `TestALogThatIsCopiedAfterTheClocksWentBackGoesByItsOrder` in `internal/write/ship`.
