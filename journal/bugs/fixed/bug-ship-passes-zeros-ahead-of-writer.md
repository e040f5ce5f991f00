# `ship` never reads what is written into a preallocated log

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Of 50 lines, the 20 that were there at the start were stored. When the writer trimmed the file, all were sent again.

**Cause.** The cursor passed the zeros at the file's end.

**Fix.** Zeros are passed only once text has been seen beyond them, and are read again after that. A cursor from 0.1.0 that had passed them goes back.

**Cost.** A search of the zeros when the file changes, at up to 16 MiB a second for a large one.

**Test.** `TestZerosAheadOfTheWriterAreNotPassed`, `TestVersion1StateThatPassedZerosGoesBackToTheText` in `internal/write/ship`.
