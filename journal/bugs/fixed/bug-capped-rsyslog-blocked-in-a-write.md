# A capped rsyslog with a large backlog has RELP messages stored twice

State: fixed

**Found by** an independent tester of the fix for [RELP senders that wait for their rate](bug-capped-relp-is-saved-late.md). Commit 5369d50 has it too.

**How it showed.** Eight connections of rsyslog 8.2302 with `windowSize="1024"` shared 8 kB/s, and each had 1,100 lines of 7 KB to send. After about 90 s rsyslog logged `io error in RawSendCommand, session broken`, and resent.
Of 8,800 lines, 212 were stored twice.

**Cause.** The window is larger than the sockets' buffers, so rsyslog is blocked in a write, and heeds no reply. At 1 kB/s its socket gets no room within its timeout of 90 s.

**Fix.** A RELP connection that waits for its rate is read ahead for a second, every 20 to 65 s, into a file with no name (`intake/spool.go`). Its messages are still saved and acknowledged at the rate.
The same case then stored each line once, and 235 lines in its first 200 s, against 236 before.

**What failed.** A reply within 45 s, which is the earlier fix, helps only a sender that is waiting for one.

The first version also saved all of the file when the gateway was stopped, as it did what lay in the socket. An idle rsyslog reads few of its replies once the connection has closed, and sent some 6,000 lines again.
A stopping gateway now leaves the file's messages to their sender. These are the repeats with eight capped connections, and SIGTERM after 32 s:

| each connection's backlog | before the fix | after |
| --- | --- | --- |
| 900 lines of 7 KB | 5,188 | 0 |
| 5,000 lines of 300 bytes | 4,894 | 0 |
| 900 lines of 300 bytes | 6,763 | 571, whose [replies rsyslog had not read](../undecidable/bug-retry-after-a-lost-reply.md) |

It also wrote until the disk was full. Nodes on the same disk then refused every sender, as an independent tester showed. The file now leaves twice the nodes' reserve free.

**Cost.** A gateway may use up to 1 GiB in its directory, 128 MiB for one connection, and a file descriptor for each. Past those limits, or on a disk that is nearly full, the socket is left as it is, and the repeat can return.
An idle rsyslog resends what a stopped gateway left only when it has another line to send.

**Test.** `TestARELPSenderThatIsBlockedInAWriteIsStoredOnce`, `TestAStoppingGatewayLeavesASpooledBacklogToItsSender`, `TestARELPBacklogKeepsItsOrderAndRateWithOrWithoutADisk`, `TestASpoolIsAQueueWithinItsShare` and `TestASpoolLeavesRoomForNodesOnItsDisk` in `internal/write/intake`.
