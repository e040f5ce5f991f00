# `ship` skips a numbered log that is rewritten with its neighbour's text

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `worker` and the younger `worker-1` were both named, and a job rewrote both with the same lines. Only one copy was stored, and `ship` exited 0.

**Cause.** By its name, its age and its text, `worker-1` is exactly what rotation would have made of `worker`. Random histories showed two more forms: twins that are alike from the first run,
and a `worker-1` that says what `worker` said before it was rewritten.

**Fix.** A named file with a numbered name is no lasting copy if text was sent under that name before. Nor is it if its lines have no times, unless the number follows an extension, as in `app.log.1`.
It waits 5 seconds, in case its source is truncated, and is then sent. A name that was a log takes a neighbour's old cursor only if the lines carry their own times.

**Cost.** These two histories leave the same files, so `ship` sends `worker-1` in both, and says that it may be repeating:

| new lines | a repeat |
| --- | --- |
| `echo same > worker; echo same > worker-1` | `echo same > worker; cp worker worker-1` |
| `worker` holds `a`. Then `echo a > worker-1; echo b > worker` | `worker` holds `a`. Then `cp worker worker-1; echo b > worker` |

The right-hand column is still assumed where the shared lines carry their own times, or the name is like `app.log.1`, except in the first row for a name that was a log before.
Otherwise no copy by logrotate could ever be skipped under a glob. The lines that this can lose are [an open bug](../undecidable/bug-ship-skips-new-numbered-twin.md).

**Test.** `TestAYoungerNamedLogWithItsNeighboursTextIsSent` and `TestRandomHistoriesOfTwins` in `internal/write/ship`.
