# `ship` loses the unread lines of a log that bzip2 compresses

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Ship was stopped before the end of a log, which `savelog -j` then rotated. It said that no copy was found, and exited 0.

**Cause.** bzip2 keeps only the whole seconds of the time of modification, so the copy looked like an older generation that nobody had asked for.

**Fix.** A time in whole seconds is compared in whole seconds.

**Cost.** None.

**Test.** `TestACompressorMayKeepOnlyWholeSeconds` in `internal/write/ship`.
