# `ship` skips generations in a renamed directory that say no more than another's start

State: fixed

**Found by** an independent tester of `ship`, as a lead, and by one who disputed that [an unseen twin](../undecidable/bug-ship-loses-unseen-directory.md) could not be sent.

**How it showed.** A log was rotated unseen, and its directory renamed and replaced. A generation that held only the program's banner was skipped as a copy, at times with no notice.
So was an unseen log that said the same as its successor. On real processes, three such histories stored 3 of 4, 6 of 8 and 5 of 6 lines. Of 400 random ones, 202 lost lines.

**Cause.** In the old directory, a file counted as a copy if its text started another file, with no other sign. And the new directory's files chose cursors first, by text alone,
so a new banner took the place of an old one.

**Fix** (`orphans.go`). Such a file is skipped only if it has the other's time of modification, or lines with times that no banner has, or a name that shows a backup, an archive of its neighbour or logrotate's `copy`.
Otherwise it is sent, with a notice. While the old directory is there to be searched, a file of the new one needs times to take a cursor. A deleted file's cursor goes to one generation, with its whole text.

**What failed.** With the first rule alone, 44 of the 400 still lost lines. Keeping every cursor from the new directory then repeated copies that `cp -a` had made, so a file that is older than its directory counts as copied.
An independent tester showed that comparing those times by whole seconds repeated what `tar` had copied in the second of a rotation, so they are compared exactly.

**Cost.** If a directory is copied without its times, and its lines have none, its unseen files are stored twice, with a notice. That was [already so](../undecidable/bug-ship-cannot-tell-some-copies.md) for the files that `ship` had seen.
A copy that kept its times is repeated too, if it is [made between two unseen rotations](../undecidable/bug-ship-repeats-copy-between-rotations.md).

**Tests.** `TestAnUnseenLogMaySayTheSameAsItsSuccessorInANewDirectory`, `TestTarMayCopyADirectoryInTheSecondOfARotation` and `TestRandomHistoriesOfBannersInRenamedDirectories` in `internal/write/ship`.
