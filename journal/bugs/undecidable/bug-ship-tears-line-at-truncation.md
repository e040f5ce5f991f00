# `ship` stores a line as two at every `copytruncate` of a buffered log

State: undecidable

**Found by** an independent tester of the clients.

**How it shows.** A program flushes its log in full buffers, so each copy ends inside a line. The two parts are stored as lines, now with a notice, and a search by the line's fields finds nothing.

**Cause.** Only a container's records are carried from one generation to the next.

**What failed.** 2b77f0e let the end of a copy wait up to an hour for the emptied log's first text. It joined the parts if the next line's own time was before the copy's,
or if a writer that does not append had left zeros as long as the copy. A tester showed that this [stored lines that nobody wrote](../fixed/bug-ship-joins-parts-of-two-lines.md),
and that the wait [lost lines](../fixed/bug-ship-loses-waiting-last-line.md). Both are worse than two fragments, so the join and the wait were removed.

The evidence by zeros was then built by itself, with no wait. On real processes it joined a torn line, and it too stored a line that nobody wrote.
The program was restarted after the copy, flushed a buffer that ended in `order 2 paid by `, and had its log emptied with no copy. Its next flush began with `bob`, and `order 1 paid by bob` was stored.
Every run flushes at the same offsets, so zeros do not say whose place was kept, and the files are those of one run that went on. It was not kept.

**Why no fix is possible.** That history rules it out for a writer that does not append. For one that does, these leave the same files, and need different answers:

| one line | parts of two |
| --- | --- |
| `1 paid by ` is flushed. The log is copied and truncated. `bob\n` is flushed | `1 paid by ` is flushed. The log is copied. `ann\n2 paid by ` is flushed. The log is truncated. `bob\n` is flushed |

The second is the likelier the busier the log is, since logrotate syncs the copy between its two steps. Times do not tell them apart, since any number of buffers may lie between a line's making and the file.

**Safe behaviour.** The parts are never joined, and both get `line_cut=true`. The mark for the second waits in the log's watch.

**Tests.** `TestBothPartsOfALineThatTruncationCutsAreMarked` in `internal/write/ship` cuts at every byte. `TestTheEndOfACopyIsNotJoinedThoughZerosAreAsLongAsIt` fails with the join by zeros.
