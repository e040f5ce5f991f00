# `ship` skips a new numbered log that repeats its neighbour

State: cannot be fixed

**Found by** the author of the fix for [rewritten twins](bug-ship-takes-numbered-twin-for-copy.md).

**How it showed.** A glob names `worker` and a new `worker-1`, whose program writes the same lines, with the same times. Or it names `worker.log` and a new `worker.log.1`, with the same lines and no times.
The second file's lines were not sent while it only repeated the first, and there was no notice.

**Cause.** `cp worker worker-1` leaves the same files, and `mayBeTwinOf` assumed that it had happened.

**Fixed where logrotate is ruled out.** Such a file waits 5 seconds for its neighbour to be truncated, and is then sent with a notice:

- one whose number follows `-` or `_`, as in `worker-1`, whatever times its lines have, unless the log has been rotated to such a name;
- one such as `worker.log.1` whose lines have no times, once it has been written to for longer than a copy takes: 5 seconds, and one more for each 256 KiB.

**Cost.** `cp worker worker-1` under a glob is sent again. So is an untimed `worker.log.1` that `cp` overwrites, if the log is not then truncated.

**Why no fix is possible for the rest.** These leave the same names, bytes and order of times, and need different answers:

| new lines | a repeat |
| --- | --- |
| `echo a > worker.log; echo a > worker.log.1` | `echo a > worker.log`, and logrotate with `copy` |

Sending the file would store the whole log again at each such rotation. So it is skipped for as long as it only repeats its neighbour, now with a notice under `--follow` too. It is sent whole as soon as it differs.

**Tests.** `TestANewNumberedLogThatRepeatsItsNeighbourIsSent` and `TestALogWithAGenerationsNameIsSentOnceItGrowsAsNoCopyDoes` in `internal/write/ship`. `TestALogThatIsWrittenAtOnceUnderAGenerationsNameIsSent` shows the rest.
