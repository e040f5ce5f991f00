# `ship` stalls after the logs of many directories are deleted

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `ship 'jobs/*/out.log'` had a directory for each job, and a clean-up deleted the logs. Every later run stalled: 9 seconds with 500 directories, and over 70 with 1,500.

**Cause.** The [search for a renamed directory](bug-ship-loses-renamed-directory.md) ran for every missing file, and listed all of its directory's siblings, and those of each parent.

**Fix.** A cursor records which directories lead to its file. A parent is listed only where a name has lost its directory, and once for all cursors. The run with 1,500 directories takes under a second.

**Cost.** A cursor has one more key, and a file that is opened or renamed takes a `statx` for each directory on its path. A directory that was renamed before this release first saw its log is not found.

**Test.** `TestTheSearchForAMovedLogListsOnlyWhatHasLostADirectory` in `internal/write/ship`.
