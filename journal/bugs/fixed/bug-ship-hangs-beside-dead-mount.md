# A dead mount beside a log's directory hangs `ship`

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** One old log was deleted, and a sibling of its directory was a mount that did not answer. The next run sent nothing, and said nothing.

**Cause.** The [search for a renamed directory](bug-ship-loses-renamed-directory.md) asked about directories that nobody had named, and listed them.

**Fix.** There is [no search](bug-ship-stalls-after-deleted-logs.md) while the log's directories are the same. If one has been replaced, its siblings are told apart by what the kernel remembers of them (`AT_STATX_DONT_SYNC`), and only the renamed one is entered. Both cases were run beside a FUSE mount that never answers.

**Test.** `TestTheSearchForAMovedLogListsOnlyWhatHasLostADirectory` in `internal/write/ship`.
