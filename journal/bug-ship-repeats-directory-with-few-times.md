# `ship` repeats the few lines that a directory's copy shares with it

State: open

**Found by** the author of the fix for [moved directories](bug-ship-repeats-moved-directory.md). A test of that found the second form.

**How it shows.** A log's directory is copied, the copy takes its place, the old one is kept, and both logs have grown since the copy. The shared lines are stored twice if fewer than 8 of them carry times.
So they are, and with no notice, if they come to under 512 bytes. Nothing is lost.

**Cause.** `byMovedDirectory` takes a few equal lines for a banner that two runs have both written. It does not compare files at all whose first 512 bytes differ.

**Left to try.** Compare the files as far as their heads agree. Trust fewer lines where their times are fine enough that two runs would not share them. Neither was built.

**Test.** `TestADirectorysCopyMayShareLittleWithIt` in `internal/write/ship`.
