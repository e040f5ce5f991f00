# `ship` repeats a log that rotation appends to one archive

State: open

**Found by** an independent tester of `ship`.

**How it showed.** With `gzip -c app.log >> app.log.old.gz; : > app.log`, each generation after the first is stored twice. Nothing is lost.

**Cause.** A cursor proves a text only from a file's start. The archive has the first generation's cursor, so what is appended to it is new.

**What a fix needs.** When a rotated file grows, its new text would be tried against the cursors of truncated files, and the two cursors joined. It has not been tried.

**Test.** `TestALogThatIsAppendedToAnArchiveIsNotSentAgain` in `internal/write/ship`.
