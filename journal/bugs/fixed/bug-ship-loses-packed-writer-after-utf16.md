# After UTF-16 on a kept pipe, `ship` loses a compressing writer whose first read gives no text

State: fixed

**Found by** an independent tester of [the fix for a new writer's text](bug-ship-loses-next-writer-after-packed-stream.md). After SIGTERM, 5369d50 was exact.

**How it showed.** A supervisor kept a pipe that had carried UTF-16, and restarted `ship` and the writer. The new writer sent gzip's header by itself, or a bzip2 block that was longer than one read.
All of its lines were lost (100 of 100, and 1,500 of 1,500), and `ship` exited 0.

**Cause.** The first read counted as a new text only if it unpacked to something. Otherwise it was decoded as more UTF-16, which takes any bytes.

**Fix.** A format's first bytes are enough, if there are at least four, which no real text spells. Tar counts too. A first read that is too short to judge waits for more, until it has a zero byte.
Every newline of UTF-16 and UTF-32 has one, so no line is held back. The tester's cases are now exact, after SIGTERM and after `kill -9`.

**Test.** `TestANewWriterAfterWideTextMayStartWithNoText` in `internal/write/ship`. `TestAResumedWideStreamGoesOnInAnyScript` has the characters that spell two bytes of magic.
