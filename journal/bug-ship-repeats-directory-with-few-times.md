# `ship` repeats the few lines that a directory's copy shares with it

State: open

**Found by** the author of the fix for [moved directories](bug-ship-repeats-moved-directory.md). A test of that found the second form.

**How it shows.** A log's directory is copied, the copy takes its place, the old one is kept, and both logs have grown since the copy. The shared lines are stored twice,
and with no notice if they come to under 512 bytes. Nothing is lost.

**Cause.** That of [moved directories](bug-ship-repeats-moved-directory.md), whose fix was undone. Files whose first 512 bytes differ are not compared at all.

**Test.** `TestADirectorysCopyMayShareLittleWithIt` in `internal/write/ship`.
