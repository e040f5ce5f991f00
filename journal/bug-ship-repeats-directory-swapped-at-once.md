# `ship` repeats a log whose directory is copied and replaced within one tick of the clock

State: open

**Found by** a review of the tests of [moved directories](bug-ship-repeats-moved-directory.md). The fix had added a pause to the test that first showed that bug.

**How it shows.** A program copies a log's directory, without its times, and puts the copy in its place a few milliseconds later at most. The old one is kept. The lines are stored again, with a notice, though they carry their own times.

**Cause.** `wasPutInPlace` knows a renamed directory by a time of change that is later than its time of modification and than the file's birth. Within one tick of the file system's clock they are equal.

**Left to try.** Notice that the directory has another inode than at the last look. It was not built.

**Test.** `TestADirectoryMayBeCopiedAndReplacedInOneInstant` in `internal/write/ship`.
