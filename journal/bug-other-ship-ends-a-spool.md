# Without `--state`, another `ship` can end a killed one's text

State: open

**Found by** the author of the fix for [a run that missed its own spool](bug-ship-misses-own-spool.md).

**How it shows.** A piped `ship` is killed, and another starts before it is restarted on the same pipe. A line is stored as two. The rest of a compressed stream cannot be read.

**Cause.** A run reads to its end every spool in the shared directories that is not of its own pipes. It cannot see that the pipe still has a writer.

**Left to try.** Send only the whole lines of such a spool, and keep the rest for a while. It was not built.

**Test.** `TestAnotherRunLeavesASpoolWhosePipeGoesOn` in `internal/write/ship`.
