# `ship` repeats the archives of a directory that is replaced by `cp -r`

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `mv app app.old; cp -r app.old app` sent again each generation that was compressed or made by `copytruncate`: 80 of 142 lines, and 200 of 222. So it did a log that had been fetched from elsewhere.

**Cause.** A [copy was known](bug-ship-repeats-moved-directory.md) by a line with a time in the old file's life. These files are born after their last lines.

**Fix.** A file that has all that was sent of the old one is also its copy if that is a generation with timed lines, or has 8 timed lines. A log of 64 KiB that was moved while `ship` was stopped is judged as if the old file were gone. A time in whole seconds counts if the old file was born in that second.

**Cost.** A generation with no times in its lines is still sent again, with a notice. 5369d50 skipped it, and so also skipped a new directory's crash loop, which [leaves the same files](../undecidable/bug-ship-cannot-tell-some-copies.md).

**Test.** `TestACopiedDirectorysFilesMayBeYoungerThanTheirLines` in `internal/write/ship`.
