# `ship` loses the lines of a log that it saw empty, under `copytruncate` with `olddir`

State: fixed

**Found by** an independent tester of `ship`, beside the real logrotate.

**How it showed.** A run saw the log empty. It then got 5 lines, was copied to `old/a.log.1`, and was truncated. The next run sent none of them, said nothing and exited 0.

**Cause.** [An old directory](bug-ship-and-olddir.md) was sought only for a cursor that had lost its file, and by its text. An empty log's cursor has no text, and still fits.

**Fix.** If such a log has changed since the last run, a run begins by looking one directory down. A file may be its copy if its name starts with the log's, it was written between the log's two times, and no log of that name lies beside it. The run names that file and exits 1, unless the file was asked for, or its directory is known to be the log's.

**What failed.** The first fix sent such a file, which [sent other programs' lines](bug-ship-empty-log-adopts-subdirectory.md).

**What is left.** A copy elsewhere, or under another name, [leaves no trace](../undecidable/bug-ship-cannot-see-unread-lines.md). Name its directory too.

**Test.** `TestAPossibleCopyOfALogThatWasSeenEmptyIsReportedUnlessItIsNamed` in `internal/write/ship`.
