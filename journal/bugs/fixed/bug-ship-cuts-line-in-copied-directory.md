# `ship` stores a container's cut line as two if its directory is replaced by a copy

State: fixed

**Found by** an independent tester of `ship`, in an unreleased fix for [rotation in a renamed directory](bug-ship-loses-rotation-in-renamed-directory.md).

**How it showed.** Rotation cut a container's line, and the directory was copied and replaced before `ship` looked. The pieces were stored as two lines.

**Cause.** The old directory's log counted as the next generation. Its text had been skipped as copied, so nothing could be put before it.

**Fix.** Of two files that start alike in different directories, the pieces go to the one that is read from its start.

**Cost.** None.

**Test.** `TestACutLineGoesOnThoughItsDirectoryWasReplacedByACopy` in `internal/write/ship`.
