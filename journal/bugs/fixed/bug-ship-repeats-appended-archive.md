# `ship` repeats a log that rotation appends to one archive

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** With `gzip -c app.log >> app.log.old.gz; : > app.log`, each generation after the first is stored twice. Nothing is lost.

**Cause.** A cursor proves a text only from a file's start. The archive has the first generation's cursor, so what is appended to it is new.

**Fix.** What is added to a rotated file is tried against the cursors of its log's truncated or deleted files. If one fits, the archive's cursor passes over that text, and the other is dropped.
While the log still starts with the added text, the archive waits for up to 5 seconds. Under a name with no number, the generation is also looked for further on, after others that `ship` never saw.

**Cost.** A plain archive needs lines that carry their own times. Without them these two leave the same files, so `ship` sends the text and says that it may be repeating:

| new lines | a repeat |
| --- | --- |
| `app.log` holds `a`. Then `echo a >> app.log.old; : > app.log` | `cat app.log >> app.log.old; : > app.log` |

A late line of a rotated file waits one more scan, and an archive that grows is unpacked a few times more.
[A small archive that is half written](bug-ship-repeats-small-half-written-archive.md) can still cause a repeat.

**Test.** `TestALogThatIsAppendedToAnArchiveIsNotSentAgain`, `TestALogMayBeAppendedToAnArchiveThatIsOlderThanShip`, `TestAGenerationThatSaysTwiceWhatTheLastSaidIsNotAnAppendedOne` and `TestRandomHistoriesOfCopies` in `internal/write/ship`.
