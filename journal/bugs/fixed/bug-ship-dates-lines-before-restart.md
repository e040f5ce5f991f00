# After a restart, `ship` dates a line that has no time by the last line, however old

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** A quiet log's last line was 3 hours old. A panic that was written while `ship` was stopped was stored 3 hours back, so a search of the last 30 minutes missed it.

**Cause.** Silence was measured only by a running `ship --follow`, while the last time was saved in the cursor.

**Fix.** A cursor records where the file ended, and its time of modification then. Text after that place does not take the last time if the file was modified over 5 seconds later.

**Cost.** Two more keys in each cursor. A file has only its last time of modification, so if it was written both at once and much later while `ship` was stopped, the first of those lines counts as late too.

**Test.** `TestALineThatFollowsASilenceBetweenRunsTakesThePresent` in `internal/write/ship`.
