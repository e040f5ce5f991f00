# A named pipe that is kept open can change its writer while `ship` is down

State: undecidable

**Found by** the author of [the mark on a named pipe](../fixed/bug-killed-ship-tears-named-pipe.md).

**How it shows.** `ship` is killed, or is stopped inside a compressed stream. Another process keeps the named pipe open. The writer leaves, and a new one opens the pipe before `ship` is back.
The new text is read as the rest of the old: an unfinished line is joined to the next, and a compressed text after a plain one is not read as it should be. [After a compressed one](../fixed/bug-ship-loses-next-writer-after-packed-stream.md) the change mostly shows. A `ship` that had only been paused does the same.
So does one whose new writer sets a new pipe's capacity to exactly the mark.

**Why no fix is possible.** In one history the writer stays, and writes `rt` and a newline after `cut sho`. In the other it leaves, and a new writer sends the line `rt`.
The pipe, its bytes and the spool are the same in both, and the kernel keeps no record of a writer that has left. The first needs one line, and the second two.
Before the mark, `ship` took every case for the second, which tore the text under any supervisor.

**Safe behaviour.** The line that spans the restart gets `line_cut=true`. A packed stream is [never continued](bug-ship-garbles-text-after-unfinished-stream.md).

**Test.** `TestALineThatSpansAKillIsWholeAndMarked` in `internal/write/ship`.
