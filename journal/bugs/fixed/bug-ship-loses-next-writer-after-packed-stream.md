# After a stop inside a compressed pipe, `ship` loses the next writer's text

State: fixed

**Found by** an independent tester of [the fix for killed runs](bug-killed-ship-loses-long-packed-pipe.md), which brought it in.

**How it showed.** A supervisor kept the pipe, and restarted the service and `ship`. The new writer sent a new gzip stream, or plain text. `ship` exited 1, and all 200 of its lines were lost.

**Cause.** The next run reads on in the old stream. When that failed, it deleted the spool, with the new bytes in it.

**Fix.** If a resumed stream cannot be unpacked, and the bytes that this run took begin like a text or a packed format, they move to a new spool and are read afresh. That spool is renamed into place whole, so a kill loses nothing.

UTF-16 and UTF-32 take any bytes, so such a stream counts as failed if the run's first bytes are lines of UTF-8 with no control bytes, or [begin a packed format](bug-ship-loses-packed-writer-after-utf16.md).

**Tried first.** The first version left UTF-16 out, and a second tester lost 200 of 200 lines after it. It also [repeated a stream that ended badly](bug-ship-repeats-resumed-stream.md).
The first rule for UTF-16 took a run of 上, whose bytes are a newline and `N`, for plain lines. Lines must now average 4 bytes.

**Cost.** New text after an unfinished stream can add [garbled lines](../undecidable/bug-ship-garbles-text-after-unfinished-stream.md). After UTF-16, a text with under 16 bytes of whole lines, or in another encoding, is still [taken for the rest](../undecidable/bug-ship-joins-writers-of-kept-pipe.md).

**A later slip.** The check against repeats took packed bytes that gave no text yet for text that had been sent, and so lost a writer that sends gzip's header apart. An independent tester found it
(`TestPackedBytesThatGiveNoTextYetAreANewStream`).

**Two more.** After `kill -9`, a new writer whose first read repeated lines of a small finished stream was taken for text that had been sent, and all 53 of its lines were lost. That check now applies to plain text only if the stream was cut short
(`TestANewWriterMayStartWithTheLinesOfAFinishedStream`). And gzip that was resumed in a stored block, and then cut short, was repeated as a new text. Its zero bytes now show that it is none (`TestGzipMayBeResumedAtAnyByteOfAStoredBlock`).

**Test.** `TestANewWritersTextIsReadAfterAStoppedRunsPackedStream` and `TestAResumedWideStreamGoesOnInAnyScript` in `internal/write/ship`.
