# A stop tears a pipe's line if its writer pauses inside it

State: open

**Found by** an independent tester of `ship`, in 6 of 150 random streams.

**How it shows.** A supervisor keeps the pipe. The writer has flushed part of a line, and is silent for the 2 seconds after `ship` gets SIGTERM. The line is stored as two. After `kill -9` it is whole.

**Cause.** A stopped run ends a plain text where it is, and sends its unfinished line.

**Tried.** Keeping the spool for the next run, as for a packed stream. That made this line whole. But a last line with no newline was then not sent at the stop, and was joined to the next writer's first when the service restarted too.
An ordinary stop may have no next run, so that was worse.

**Left to try.** Send the start at the stop, and the whole line again if it grows, as for a file.

**Test.** `TestAStopDoesNotTearALineWhoseWriterHasPaused` in `internal/write/ship`.
