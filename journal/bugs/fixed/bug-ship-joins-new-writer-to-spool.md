# After `kill -9`, `ship` joins a named pipe's new writer to the old one's text

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `ship < fifo` was killed during one job, and restarted for the next. Two lines were glued together, and all of the second job was lost if either was compressed. [The spool](bug-killed-ship-loses-piped-lines.md) had brought this in.

**Cause.** Bytes that were waiting at the start were taken for the old writer's. But the shell's `<` waits for a writer, so a new one has always had time.

**Fix.** Only an unnamed pipe is resumed, and only within one boot of the machine, since its number may come again after that.

**Cost.** A named pipe's old writer was not resumed, until [the pipe got a mark](bug-killed-ship-tears-named-pipe.md).

**Test.** `TestAWriterThatWaitsAtANamedPipeMayBeNew` and `TestAPipesNumberMeansNothingAfterTheMachineRestarts` in `internal/write/ship`.
