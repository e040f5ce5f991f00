# `ship` reads the files of a tar archive as one text

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** One file's first line joined the last event of the file before, and took its time. A date such as `03/04/2026` was read in the earlier file's order.

**Cause.** Only a newline stood between the files, so the parser's event, time, order of dates and columns ran on.

**Fix.** Reading pauses after each file, ends its last event, and forgets what the parser had learnt. Offsets are as before.

**Test.** `TestEachFileOfAnArchiveIsReadByItself` in `internal/write/ship`.
