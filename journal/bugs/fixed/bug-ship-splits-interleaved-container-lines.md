# `ship` stores a container's long line as two if the other stream writes between its pieces

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A search by the fields of the line found nothing.

**Cause.** Joining stopped at a piece of the other stream.

**Fix.** Pieces are grouped by their stream first.

**Cost.** None.

**Test.** `TestCutLinesAreJoinedForEachStream` in `internal/write/ship/parse`.
