# `ship` repeats a log whose renamed directory is compressed

State: fixed

**Found by** an independent tester of `ship`, in an unreleased fix for [rotation in a renamed directory](bug-ship-loses-rotation-in-renamed-directory.md).

**How it showed.** After `cp -a app new; mv app old; mv new app; gzip -r old`, the whole log was stored again, with no notice. So was a tar archive that was made in `old`. 24 of 224 such histories repeated lines.

**Cause.** Each file of the old directory was judged by the name that it would have had before the renaming. So `old/app.log.gz` was a generation, and a generation is not compared with the new log.

**Fix.** A file that is younger than the new directory may have been made after the renaming, so it is compared with the new log whatever its name.
If it is a tar archive it is skipped, with a notice. Where the file system keeps no times of birth, every compressed file counts as younger.

**Cost.** Unseen lines that are left only in such a tar archive [are skipped](bug-ship-skips-tar-in-renamed-directory.md), and not always with a notice. 1df2c7c did not read them either. So was an unseen generation whose whole text starts the new log, [until later](bug-ship-skips-banners-in-renamed-directory.md).

One of 420 random runs still repeats more than 1df2c7c. Its lines have no times, so both programs [send the copy again](../undecidable/bug-ship-cannot-tell-some-copies.md), with a notice.
The old log's unread lines are now read from its archive as well.

**Test.** `TestARenamedDirectoryMayBeCompressed` in `internal/write/ship`.
