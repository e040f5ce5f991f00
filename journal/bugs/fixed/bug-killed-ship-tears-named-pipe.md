# `kill -9` of `ship` tears the text of a named pipe whose writer stays

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** One writer held a named pipe while `ship` was killed and restarted. A line was stored as two. Of a gzip stream the rest was lost, and stored as binary lines, with notices and exit 0.

**Cause.** The next run read the spool and the pipe as two texts. The kernel does not say whether a pipe's writer is the one that it had before.

**What failed.** Resuming when bytes were waiting missed an idle writer, and [lost a new writer's text](bug-ship-joins-new-writer-to-spool.md). Asking whether any writer is there has that second fault too.

**Fix.** The kernel drops a named pipe once nobody has it open, and the next writer gets a new one of the default capacity. So a run marks the pipe by doubling its capacity, and puts that back when the text ends.
A run that finds the mark knows that the pipe has been open ever since, and goes on as if the dead run had only paused. If the pipe is empty and has no writer, the text has ended.

**What remains.** [A pipe that something else keeps open can change its writer unseen](../undecidable/bug-ship-joins-writers-of-kept-pipe.md).

**Cost.** A named pipe holds 128 KiB in place of 64 while `ship` reads it. One of 1 MiB or more is halved. A spool's `origin` has new keys.

**Test.** `TestANamedPipesOldWriterFinishesItsLine`, `TestAWriterThatWaitsAtANamedPipeMayBeNew` and `TestAResumedNamedPipeEndsWithItsWriter` in `internal/write/ship`.
`TestAKilledShipKnowsWhetherANamedPipesTextGoesOn` in `cmd/shardlight`.
