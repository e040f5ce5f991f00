# `ship` cuts the datagrams of a socket on standard input

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** After SIGTERM, a datagram was cut to its first byte, and the rest was lost. So was the end of any datagram that was larger than a read. 5369d50 has this too.

**Cause.** A stopped `ship` reads a byte at a time, to take no more than the end of the line. The kernel drops what a read leaves of a datagram.

**Fix.** A socket that is no stream is read a whole datagram at a time, into room for the largest. After a stop, `ship` reads up to the first datagram that ends with a newline.

**Test.** `TestADatagramIsReadWhole` in `internal/write/ship`.
