# `ship` loses generations with unusual names in a directory that was replaced by its copy

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Between two runs, `cp -a app new; mv app app.old; mv new app`, and then logrotate with `extension .log` rotated twice. 40 of 80 lines were never sent, with no notice.

**Cause.** A name such as `app.1.log` is learnt when a cursor follows its text there. Once `ship` [found the old directory](bug-ship-loses-renamed-directory.md), the cursor stayed with the old file.

**Fix.** Until the log has been seen in the new directory, a file there that starts with the old file's text teaches its name (`learnNamesFromCopies`). A name that the old directory has too does not, unless it is the log's with a number and was not asked for. The same holds for a link that moves to the copy, and for a `ship` that is running.

**Cost.** If the lines have no times, nothing shows that the generation's start was copied, so that is [sent again](../undecidable/bug-ship-cannot-tell-some-copies.md), with a notice.

**Test.** `TestALogMayGetAnUnusualNameInACopyOfItsDirectory` and `TestACopiedDirectorysOtherFileIsNoGeneration` in `internal/write/ship`.
