# `ship` skips a new numbered log that repeats its neighbour

State: open

**Found by** the author of the fix for [rewritten twins](bug-ship-takes-numbered-twin-for-copy.md).

**How it shows.** A glob names `worker` and a new `worker-1`, whose program writes the same lines, with the same times. Or it names `worker.log` and a new `worker.log.1`, with the same lines and no times.
The second file's lines are not sent while it only repeats the first, and there is no notice.

**Cause.** `cp worker worker-1` leaves the same files, and `mayBeTwinOf` assumes that it happened.

**Left to try.** No rule gets both histories right, but a loss is worse than a repeat. A named file whose source is not truncated within the 5 seconds could be sent, as other twins are.
That would repeat the lasting copies that logrotate's `copy` leaves under a glob. It was not built.

**Test.** `TestANewNumberedLogThatRepeatsItsNeighbourIsSent` in `internal/write/ship`.
