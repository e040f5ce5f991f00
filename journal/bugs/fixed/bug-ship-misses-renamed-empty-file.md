# `ship` misses a file that it last saw empty, and that was then written and renamed

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** The line in `app.log.prev` was never sent, and nothing was said.

**Cause.** An empty file had no saved cursor.

**Fix.** It has one, and is found by its inode and time of birth.

**Cost.** None.

**Test.** `TestAnEmptyFileIsFollowedToAnyName` in `internal/write/ship`.
