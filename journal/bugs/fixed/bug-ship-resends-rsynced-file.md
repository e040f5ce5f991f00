# `ship --follow` sends a whole log again each time that rsync updates it

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** 130 lines were stored as 460.

**Cause.** The replaced file stayed open for 10 seconds, and only a closed file could give up its cursor.

**Fix.** A file that starts with all of a deleted open file's text takes its cursor. The old file stays open for whatever is still written to it. A
glob leaves out rsync's temporary name.

**What failed or was guessed wrong.** The first rule missed two updates between looks, and an update followed by a rotation. Nine of 200 random
histories showed that.

**Cost.** None.

**Test.** `TestAnOlderGenerationWithTheSameHeaderDoesNotBlockRsync`,
`TestARsyncedLogIsSentOnce`, `TestAWriterIsFollowedAfterAnEditorReplacesItsLog`, `TestAQuietLogThatIsRsyncedBetweenAScanAndARead` in
`internal/write/ship`.
