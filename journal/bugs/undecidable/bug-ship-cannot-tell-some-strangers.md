# `ship` sends a file that only looks like a generation

State: undecidable

**Found by** a test of the real programs.

**How it showed.** `ship worker` also sends `worker-2`. After `cat *.log | gzip` and a truncation, `ship` of the first log sends them all.

**Cause.** `worker-2` is also what rotation makes of `worker`, and what follows a log's sent text in an archive is usually its unread rest. Skipping either could lose lines.

**Fix of the ordinary case.** A file that appears while its log is neither renamed nor truncated [is no generation](../../ingest/ship-guesses-less.md#other-logs-with-a-generations-name), and is remembered as another log.

**What is left.** A log that first appears between two looks in which the named log was rotated too, and has the kind of name that this rotation gives, leaves the same files as an unseen generation. So do logs that `cat` has joined. They are sent.

**Tests.** `strangers_test.go` in `internal/write/ship`. `TestALogMayBeRotatedToAnInstancesName` shows what is left.
