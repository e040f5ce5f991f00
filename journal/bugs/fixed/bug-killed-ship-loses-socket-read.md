# `kill -9` of `ship` can lose one read from a socket

State: fixed

**Found by** the author of [the spool](bug-killed-ship-loses-piped-lines.md).

**How it showed.** Standard input was a socket, and `ship` was killed just after a read. Those bytes were never sent. Thirty kills, each aimed at that moment, lost about 2,300 of 15,000 lines.

**Cause.** `splice` needs a pipe at one end. From a socket, `spool.take` read and then wrote, and between the two the bytes were only in memory.

**Fix.** The read goes straight into a mapped file of the spool, so the call that consumes the bytes also stores them. The file is first filled with the complement of what `MSG_PEEK` shows,
which tells the next run how many were read. Peeking, writing and then consuming was considered, and would have repeated a read after a kill.

**What remains.** [File systems that cannot splice or map](bug-killed-ship-loses-unspliced-read.md) needed a fix of their own.

**Cost.** Each read from a socket takes four more system calls, and its bytes are written to the page cache three more times.
A million JSON lines through a socket, on a 32-core AMD EPYC, took 2.30, 1.96 and 1.73 s before, and 1.89, 1.91 and 1.65 s after. Ship and its feeder used 1.88, 1.59 and 1.51 CPU-seconds before, and 2.16, 2.31 and 1.86 after.

**Test.** `TestAKilledShipLosesNoLineThatItReadFromASocket` in `cmd/shardlight`, and `TestEachByteOfASocketIsInItOrInTheSpool` in `internal/write/ship`.
