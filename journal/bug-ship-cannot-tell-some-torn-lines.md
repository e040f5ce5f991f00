# `ship` stores some lines that `copytruncate` tears as two

State: cannot be fixed

**Found by** the author of the fix for [torn lines](bug-ship-tears-line-at-truncation.md).

**How it shows.** A program appends to its log in full buffers, and the log is copied and truncated inside a line. The two parts are stored as two lines, with a notice,
unless the next line's own time shows that it was made before the copy. So it happens if the lines have no times, or times too coarse for that, or if the buffer held only the rest of the torn line.
A copy that is compressed at once keeps its time only in gzip's header, to the second, and not at all in other formats.

**Why no fix is possible.** These leave the same files, and need different answers:

| one line | parts of two |
| --- | --- |
| `1 paid by ` is flushed. The log is copied and truncated. `bob\n` is flushed | `1 paid by ` is flushed. The log is copied. `ann\n2 paid by ` is flushed. The log is truncated. `bob\n` is flushed |

Joining them in the second history would store a line that nobody wrote. It is the likelier the busier the log is, since logrotate syncs the copy between its two steps.

**Test.** `TestATornLineIsStoredWholeThoughNoLineHasATime` in `internal/write/ship`.
