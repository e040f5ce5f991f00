# `ship` stores a bzip2 file of a level below 9 as if it were text

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Compressed bytes were stored as 12 lines, and ship exited 0.

**Cause.** Only `BZh9` was known.

**Fix.** Every level is known, and decompressed.

**Cost.** None.

**Test.** `TestBzip2IsKnownAtEveryLevel` in `internal/write/ship`.
