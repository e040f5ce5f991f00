# `ship` skips a crash loop's lines after its directory is copied twice

State: fixed

**Found by** an independent tester of `ship`. It came with [an earlier fix](bug-ship-skips-banners-in-renamed-directory.md). Commit a6ec326 stored each of these lines once.

**How it showed.** `ship --follow` reads a job that says the same lines on each run, one of them with a fixed date. The log is rotated with gzip, and its directory is replaced by a copy that `cp -a` made.
Both happen again between two looks, and the new log then says all that the first generation did. Only 9 of 15 lines were stored, with no notice. With one copy, other text or no date, each is stored.

**Cause.** `copiedLength` in `fork.go` takes a file for the copy of a finished generation if it starts with all of that text, and a line has a time. Why the earlier fix lets this history reach that rule was not traced.

**What failed.** Without that rule the test below passes, but ordinary copies of compressed or truncated logs are stored twice, and `TestACopiedDirectorysFilesMayBeYoungerThanTheirLines` fails.

**Fix.** The rule no longer applies to a file that has the log's own name. The tester proposed that. No release had the bug.

**Cost.** A short copy of a generation that is given the log's own name may be sent again.

**Test.** `TestACrashLoopsDirectoryMayBeCopiedTwice` in `internal/write/ship`.
