# `kill -9` of `ship` can lose one read from a socket

State: open

**Found by** the author of [the spool](bug-killed-ship-loses-piped-lines.md).

**How it shows.** Standard input is a socket, and `ship` is killed just after a read. Those bytes are never sent. Thirty kills, each aimed at that moment, lost about 2,300 of 15,000 lines.

**Cause.** `splice` needs a pipe at one end. From a socket, and on any system but Linux, `spool.take` reads and then writes, and between the two the bytes are only in memory.

**Left to try.** Peek with `MSG_PEEK`, write to the spool, and only then consume. A kill before the last step would then repeat that read instead of losing it. This was not built, and does not help a pipe on another system.

**Test.** `TestAKilledShipLosesNoLineThatItReadFromASocket` in `cmd/shardlight`.
