# Without `--state`, another `ship` can end a killed one's text

State: fixed

**Found by** the author of the fix for [a run that missed its own spool](bug-ship-misses-own-spool.md).

**How it showed.** A piped `ship` was killed, and another started before it was restarted on the same pipe. A line was stored as two. The rest of a compressed stream could not be read.

**Cause.** A run read to its end every spool that was not of its own pipes. It could also take that spool's directory for itself, or have it locked when the owner came back.

**Fix.** A run looks in `/proc` for a process that could pass the pipe to a later run. If there is one, it sends the spool's whole lines and leaves the rest. The same holds under `--state`.
If the pipe is another user's, whose processes are hidden, the rest waits for a day. A run takes no directory that has another's spool, and waits for the one that has its own.

**What remains.** A process that is hidden in another way is not seen: one in another container, or another user's that holds this user's pipe.

**Cost.** A last line with no newline is sent only by a run that starts after the pipe is gone. Each run that finds another's spool lists the open files in `/proc`.

**Test.** `TestAnotherRunLeavesASpoolWhosePipeGoesOn` and the five tests after it in `internal/write/ship/resume_test.go`.
