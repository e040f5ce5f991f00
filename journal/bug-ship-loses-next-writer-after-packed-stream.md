# After a stop inside a compressed pipe, `ship` loses the next writer's text

State: fixed

**Found by** an independent tester of [the fix for killed runs](bug-killed-ship-loses-long-packed-pipe.md), which brought it in.

**How it showed.** A supervisor kept the pipe, and restarted the service and `ship`. The new writer sent a new gzip stream, or plain text. `ship` exited 1, and all 200 of its lines were lost.

**Cause.** The next run reads on in the old stream. When that failed, it deleted the spool, with the new bytes in it.

**Fix.** If a resumed stream cannot be unpacked, and the bytes that this run took begin like a text or a packed format, they move to a new spool and are read afresh. That spool is renamed into place whole, so a kill loses nothing.

**Cost.** New text can pass for a few more bytes of an unfinished stream before it fails, and those are stored as garbled lines. UTF-16 never fails, so it stays [as it was](bug-ship-joins-writers-of-kept-pipe.md).

**Test.** `TestANewWritersTextIsReadAfterAStoppedRunsPackedStream` in `internal/write/ship`.
