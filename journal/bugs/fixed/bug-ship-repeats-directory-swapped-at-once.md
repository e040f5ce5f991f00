# `ship` repeats a log whose directory is copied and replaced within one tick of the clock

State: fixed

**Found by** a review of the tests of [moved directories](bug-ship-repeats-moved-directory.md). The fix had added a pause to the test that first showed that bug.

**How it shows.** A program copies a log's directory, without its times, and puts the copy in its place a few milliseconds later at most. The old one is kept. The lines are stored again, with a notice, though they carry their own times.

**Cause.** That of moved directories. Its first fix had also missed this case, since it went by times that are equal within one tick of the clock.

**Fix.** That of [moved directories](bug-ship-repeats-moved-directory.md), which does not ask when the directory was renamed. Lines whose times are all from before their file was born
[cannot be told](../undecidable/bug-ship-cannot-tell-some-copies.md) from a banner, so the test's line now carries the time at which it is written.

**Test.** `TestADirectoryMayBeCopiedAndReplacedInOneInstant` in `internal/write/ship`.
