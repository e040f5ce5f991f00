# `ship` skips a log that a job has overwritten with the same words

State: fixed

**Found by** a review of the documented limits.

**How it showed.** `echo "backup failed" > job.log`, run twice, was stored once.

**Cause.** The second run changes only the time of the file, as `touch` does, and `ship` went by its text.

**Fix.** A log of under 64 KiB with no times, which has not been seen to grow, is sent again with a notice.

**Cost.** Touching such a log repeats it.

**Test.** `TestALogThatIsRefilledWithTheSameWordsIsSentAgain` in `internal/write/ship`.

**What failed.** Resending any log was rejected: scripts touch a log before they append, and each run would repeat all before it. A refill that is longer looks like an append, so it cannot be noticed at all.
