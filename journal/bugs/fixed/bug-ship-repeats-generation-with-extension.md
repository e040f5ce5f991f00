# `ship --follow` repeats a generation under logrotate's `extension` and a glob

State: fixed

**Found by** random runs of logrotate, while [numbered twins](../undecidable/bug-ship-skips-new-numbered-twin.md) were being fixed.

**How it showed.** logrotate has `extension .log`, `copytruncate` and `delaycompress`, the glob is `app*`, and the lines have no times. After a generation that `ship` first saw as `app.1.log`, the next was stored twice, with a notice.

**Cause.** The first one's cursor was still at `app.1.log`, although that file had been compressed and deleted. So the name passed for that of a second log, and the next copy for its text.

**Fix.** `wasLog` leaves out a cursor for which an archive waits.

**Test.** `TestANumberedGenerationThatWasCompressedLeavesItsNameToTheNext` in `internal/write/ship`.
