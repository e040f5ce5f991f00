# `kill -9` of `ship` loses lines that it has read from a pipe

State: fixed

**Found by** a review of the guarantees.

**How it showed.** A line that `ship` has just read from standard input is in neither the pipe nor the outbox, and no later run sends it.

**Cause.** Reading a pipe consumes it, and lines are gathered for up to a second before they are written to the outbox.

**Fix.** `splice` moves the bytes from the pipe into a spool in the state directory, in one step, and they are parsed from there. The place in the spool is committed with the lines.
The next run reads what is left, with the settings of the dead one. If it has the same unnamed pipe, it goes on from the spool into the pipe, so a line or a gzip stream that the kill cut stays whole.

**What remains.** [A socket, or a system without `splice`](bug-killed-ship-loses-socket-read.md), and [a long compressed or UTF-16 stream](bug-killed-ship-loses-long-packed-pipe.md) are bugs of their own.
The spool is not synced, since a loss of power empties the pipe too.

**Cost.** Each piped byte is written to the page cache once more. The state has a new key, and its directory holds up to about 4 MiB for each plain pipe.
A million JSON lines through `cat`, on a 32-core AMD EPYC, took 1.25, 1.03 and 1.01 s before, and 1.13, 1.01 and 1.09 s after.

**Test.** `TestAKilledShipLosesNoLineThatItReadFromAPipe` and `TestAPipeIsStoredOnceThroughKills` in `cmd/shardlight`.
`TestASpoolDoesNotGrowWithItsStream` and `TestANewWriterOfANamedPipeDoesNotFinishTheLastOnesLine` in `internal/write/ship`.
