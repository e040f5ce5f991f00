# `ship` stores rotated files with equal text as one

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Three generations of a crash loop were stored once.

**Cause.** Any file that was the start of an open one counted as its copy.

**Fix.** A copy must also be one that rotation could have made, by its name and time of birth. See
[ship-files-and-copies.md](../../ingest/ship-files-and-copies.md).

**What failed or was guessed wrong.** Treating dated files as generations of one log let a deleted one give its cursor to an equal one. Two of 1,200
fresh histories showed it.

**Cost.** A file that could be a copy in the making waits 5 seconds.

**Test.** `TestEqualGenerationsAreAllSent`, `TestEqualDatedGenerationsUnderAGlobAreAllSent`, `TestRandomHistories` in `internal/write/ship`.
