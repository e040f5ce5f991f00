# `ship` skips a long log that a job has overwritten with the same words

State: fixed

**Found by** a review of what earlier fixes left open.

**How it showed.** A job wrote the same 64 KiB or more, with no times, over its log. The second run was not sent.

**Cause.** [The fix for short logs](bug-ship-skips-rewritten-log.md) left long ones out, so that `touch` would not repeat them.

**Fix.** `touch` sets the time of access too, and a write does not. A long log is sent again if it was written after it was last read.

**Cost.** Fetching such a log over itself repeats it, as do `touch -m` and a truncation to its own size.

**Test.** `TestALongLogIsSentAgainIfItWasWrittenAndNotIfItWasTouched` in `internal/write/ship`.

**What remains.** The evidence goes once anybody reads the file, and a long log then counts as touched. Its absence proves nothing, so it cannot spare a short log its repeat: `job > log; touch log` leaves what `touch log` does.
