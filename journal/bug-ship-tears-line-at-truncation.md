# `ship` stores a line as two at every `copytruncate` of a buffered log

State: open

**Found by** an independent tester of the clients.

**How it shows.** A program flushes its log in full buffers, so each copy ends inside a line. The two parts are stored as lines, now with a notice, and a search by the line's fields finds nothing.

**Cause.** Only a container's records are carried from one generation to the next.

**What failed.** 2b77f0e let the end of a copy wait up to an hour for the emptied log's first text. It joined the parts if the next line's own time was before the copy's,
or if a writer that does not append had left zeros as long as the copy. A tester showed that this [stored lines that nobody wrote](bug-ship-joins-parts-of-two-lines.md),
and that the wait [lost lines](bug-ship-loses-waiting-last-line.md). Both are worse than two fragments, so the join and the wait were removed.

The evidence by zeros was not shown to be wrong. It went too: it covers only writers that do not append, and without the wait only those that flush again before `ship` looks.
It could be tried again by itself.

**Why no whole fix is possible.** For a writer that appends, these leave the same files, and need different answers:

| one line | parts of two |
| --- | --- |
| `1 paid by ` is flushed. The log is copied and truncated. `bob\n` is flushed | `1 paid by ` is flushed. The log is copied. `ann\n2 paid by ` is flushed. The log is truncated. `bob\n` is flushed |

The second is the likelier the busier the log is, since logrotate syncs the copy between its two steps. Times do not tell them apart, since any number of buffers may lie between a line's making and the file.

**Test.** `TestALineThatTruncationTearsIsStoredWhole` in `internal/write/ship`.
