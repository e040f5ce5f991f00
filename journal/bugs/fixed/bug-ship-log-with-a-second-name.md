# `ship` repeats a log that is copied and truncated after it has had another name

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A log was named through a linked directory, or renamed and put back. The next rotation stored all of it twice.

**Cause.** Its cursor was marked as rotated for good, and a rotated file is never copied.

**Fix.** The mark goes when the log has its name again, and a file may always be copied to its present name with a suffix.

**Cost.** None.

**Test.** `TestALogThatHadAnotherNameMayBeCopiedAndTruncated` in `internal/write/ship`.
