# `ship --follow` repeats a generation when the logs' directory is replaced by a copy

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** After `cp -r` or a restore from tar, rotated files were stored again.

**Cause.** A rotated file that was still open passed its cursor on only to a file with exactly its time of modification.

**Fix.** A file at the same path also gets it if it has that time's whole seconds, or if it was born before the old one was deleted and its lines
carry their own times.

**Cost.** None.

**Test.** `TestADirectoryThatIsReplacedByItsCopyIsNotSentAgain` in `internal/write/ship`.
