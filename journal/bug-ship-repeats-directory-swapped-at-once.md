# `ship` repeats a log whose directory is copied and replaced within one tick of the clock

State: open

**Found by** a review of the tests of [moved directories](bug-ship-repeats-moved-directory.md). The fix had added a pause to the test that first showed that bug.

**How it shows.** A program copies a log's directory, without its times, and puts the copy in its place a few milliseconds later at most. The old one is kept. The lines are stored again, with a notice, though they carry their own times.

**Cause.** That of moved directories, whose fix was undone. It had also missed this case, since it went by times that are equal within one tick of the clock.

**Test.** `TestADirectoryMayBeCopiedAndReplacedInOneInstant` in `internal/write/ship`.
