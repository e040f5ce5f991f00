# `kill -9` of `ship` tears the text of a named pipe whose writer stays

State: open

**Found by** an independent tester of `ship`.

**How it shows.** One writer holds a named pipe while `ship` is killed and restarted. A line is stored as two. Of a gzip stream the rest is lost, and stored as binary lines, with notices and exit 0.

**Cause.** The next run reads the spool and the pipe as two texts. The kernel does not say whether a pipe's writer is the one that it had before.

**Tried, and undone.** Resuming when bytes were waiting missed an idle writer, and [lost a new writer's text](bug-ship-joins-new-writer-to-spool.md). Asking whether any writer is there has that second fault too.

**Left to try.** For a compressed stream, spool the new bytes apart, and join them only if the stream's checksum then fits.

**Test.** `TestANamedPipesOldWriterFinishesItsLine` in `internal/write/ship`.
