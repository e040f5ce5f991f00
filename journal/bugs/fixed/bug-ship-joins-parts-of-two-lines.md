# `ship` joins parts of two lines after `copytruncate`

State: fixed

**Found by** an independent tester of `ship`, in an unreleased fix for [torn lines](../undecidable/bug-ship-tears-line-at-truncation.md).

**How it showed.** With `app | grep >> app.log` at 3,000 lines a second, 2 to 6 of 50 rotations stored a line that nobody wrote, with no notice.
The end of a backup was also joined to the start of the generation that had the same text.

**Cause.** A next line that was older than the copy counted as proof that no buffer had been lost. Behind a second buffer, or in a backup's twin, the lines are always older.

**Fix.** The parts are never joined.

**Cost.** Every torn line is stored as two again, with a notice.

**Tests.** `TestTheEndOfACopyIsNotJoinedThoughTheNextLineIsOlder` and `TestTheEndOfABackupIsNotJoinedToTheStartOfItsTwin` in `internal/write/ship`.
