# A stop tears a pipe's line if its writer pauses inside it

State: undecidable

**Found by** an independent tester of `ship`, in 6 of 150 random streams.

**How it shows.** A supervisor keeps the pipe. The writer has flushed part of a line, and is silent for the 2 seconds after `ship` gets SIGTERM. The line is stored as two. After `kill -9` it is whole.

**Cause.** A stopped run ends a plain text where it is, and sends its unfinished line.

**Tried.** Keeping the spool for the next run, as for a packed stream. That made this line whole. But a last line with no newline was then not sent at the stop, and was joined to the next writer's first when the service restarted too.
An ordinary stop may have no next run, so that was worse.

**Why no fix is possible.** These histories are the same until `ship` has exited: the pipe held `cut sho`, its writer is there and silent, and SIGTERM has come.

| then | the right answer |
| --- | --- |
| the service is stopped for good, and no `ship` runs again | `cut sho` is stored, or a line that was read is lost |
| the writer adds `rt` and a newline, and `ship` starts again | only `cut short` is stored |

So `ship` must send the start in the first and not in the second. To wait longer only moves the choice to the supervisor's SIGKILL, which is the first history's loss. A loss is worse than a tear.
To send the whole line again if it grows would still leave the start as a line of its own. It would also join that start to the first line of a [new writer](bug-ship-joins-writers-of-kept-pipe.md), which is the commoner restart.

**Safe behaviour.** The start is sent with `line_cut=true`. The spool stays, so the next run on that pipe marks its first line too.

**Test.** `TestBothPartsOfALineThatAStopCutsAreMarked` in `internal/write/ship`.
