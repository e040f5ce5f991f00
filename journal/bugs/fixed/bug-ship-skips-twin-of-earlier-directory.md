# `ship` skips a generation as the copy of a log in a directory that was renamed earlier

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A job wrote the same two lines, with no times, on each run. Its directory was replaced twice, and the log was rotated unseen before the second time. 2 of 4 lines were stored, with a notice of a copy.

**Cause.** Names show a copy only among the files of one directory. Every file outside the log's present directory counted as such a neighbour.

**Fix.** The two files must be in the same directory.

**Test.** `TestAGenerationIsNoCopyOfALogInADirectoryThatLeftEarlier` in `internal/write/ship`.
