# A capped rsyslog with a large backlog has RELP messages stored twice

State: open

**Found by** an independent tester of the fix for [RELP senders that wait for their rate](bug-capped-relp-is-saved-late.md). Commit 5369d50 has it too.

**How it shows.** Eight connections of rsyslog 8.2302 with `windowSize="1024"` share 8 kB/s, and each has 1,100 lines of 7 KB to send. After about 90 s rsyslog logs `io error in RawSendCommand, session broken`, and resends.
Of 8,800 lines, some 210 are stored twice. None is lost.

**Cause.** This is inferred from that message and its timing. The window is larger than the sockets' buffers, so rsyslog is blocked in a write, and heeds no reply. At 1 kB/s its socket gets no room within its timeout of 90 s.

**What failed.** A reply within 45 s, which is the earlier fix, helps only a sender that is waiting for one. No other fix was built.

**What avoids it.** With `windowSize="128"`, or with `timeout="3600"`, the same case stored each line once. Longer lines may need a smaller window still. The longer timeout also delays rsyslog's notice of a silent gateway.

**Left to try.** Read a capped connection's whole window ahead. That takes megabytes for each connection, which a sender over its rate must not hold in memory, so it needs a spool on disk.

**Test.** `TestARELPSenderThatIsBlockedInAWriteIsStoredOnce` in `internal/write/intake`.
