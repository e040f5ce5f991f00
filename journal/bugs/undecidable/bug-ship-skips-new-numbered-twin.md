# `ship` skips a new numbered log that repeats its neighbour

State: undecidable

**Found by** the author of the fix for [rewritten twins](../fixed/bug-ship-takes-numbered-twin-for-copy.md).

**How it showed.** A glob names `worker` and a new `worker-1`, whose program writes the same lines, with the same times. Or it names `worker.log` and a new `worker.log.1`, with the same lines and no times.
The second file's lines were not sent while it only repeated the first, and there was no notice.

**Cause.** `cp worker worker-1` leaves the same files, and `mayBeTwinOf` assumed that it had happened.

**What failed.** Guesses from the sign before the number, and from how slowly the file grew. They saved `worker-1`, and still lost `worker.log.1`.

**Why it cannot be decided.** These leave the same names, bytes and order of times, and need different answers:

| new lines | a repeat |
| --- | --- |
| `echo a > worker.log; echo a > worker.log.1` | `echo a > worker.log`, and logrotate with `copy` |

**Safe behaviour.** The file waits 5 seconds for its neighbour to be truncated, and is then sent with a notice, unless its text is [dated](../../ingest/ship-dated-text.md).
A name such as `worker-1` needs a time with a fraction, since workers in step write the same seconds.

**Tests.** `TestALogThatIsWrittenAtOnceUnderAGenerationsNameIsSent`, `TestTwoWholeSecondsDateACopyButNotATwin` and `TestACopyIsSkippedIfDatedAndOtherwiseSentWithANotice` in `internal/write/ship`.
