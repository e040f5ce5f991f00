# While its output is blocked, `search` or `tail` ignores Ctrl-C and SIGTERM

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** `shardlight search | less`, left on its first page, outlived three signals in a row. So did `tail`.

**Cause.** The command takes both signals, and only cancels a context. A write to a full pipe never sees that.

**Fix.** Three seconds after a signal, a reading command that has not ended exits with 1.

**What failed or was guessed wrong.** The finder proposed that a second signal should kill any command. It was not built: `timeout` sends two, and `ship` would lose what it had read from a pipe. The finder also saw `tail --timeout` wait for its reader. That stays, since a slow reader must get the lines that came in time, so that case of the script still fails.

**Cost.** A reader that is slower than that loses the rest of the output, as the exit code says.

**Test.** `TestASignalEndsASearchWhoseReaderHasStalled` in `cmd/shardlight`.
