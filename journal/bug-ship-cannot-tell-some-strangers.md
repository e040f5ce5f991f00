# `ship` sends a file that only looks like a generation

State: undecidable

**Found by** a test of the real programs.

**How it showed.** `ship worker` also sends `worker-2`. After `cat *.log | gzip` and a truncation, `ship` of the first log sends them all.

**Cause.** `worker-2` is also what rotation makes of `worker`, and what follows a log's sent text in an archive is usually its unread rest. Skipping either could lose lines.

**Left to try.** Remember a numbered file that grows while its log has never been rotated.

**Test.** None.
