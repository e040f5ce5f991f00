# Without `--state`, a restarted `ship` may miss its own spool

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Of two piped ships the first ended, and the second was killed and restarted on the same pipe. A line was stored as two, and the rest of a gzip stream was lost.

**Cause.** The run took the first free directory, and read the other's spool as a text that had ended.

**Fix.** A run first takes the directory that has a spool of one of its pipes. Another `ship` that starts between the kill and the restart was [a bug of its own](bug-other-ship-ends-a-spool.md).

**Test.** `TestARunFindsItsSpoolAmongTheSharedDirectories` in `internal/write/ship`.
