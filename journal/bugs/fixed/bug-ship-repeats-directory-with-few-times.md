# `ship` repeats the few lines that a directory's copy shares with it

State: fixed

**Found by** the author of the fix for [moved directories](bug-ship-repeats-moved-directory.md). A test of that found the second form.

**How it shows.** A log's directory is copied, the copy takes its place, the old one is kept, and both logs have grown since the copy. The shared lines are stored twice,
and with no notice if they come to under 512 bytes. Nothing is lost.

**Cause.** That of [moved directories](bug-ship-repeats-moved-directory.md). Files whose first 512 bytes differ were not compared at all.

**Fix.** That of moved directories, which compares the two texts line by line, and needs only one line with a time from the old file's life. Lines whose times are all from before their file was born
[cannot be told](../undecidable/bug-ship-cannot-tell-some-copies.md) from a banner, so the test's lines now carry the time at which they are written. Such a repeat now always has a notice.

**Test.** `TestADirectorysCopyMayShareLittleWithIt` in `internal/write/ship`.
