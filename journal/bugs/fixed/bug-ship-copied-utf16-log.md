# `ship --follow` repeats a UTF-16 log that is copied and truncated

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** The generation was stored twice. A log of appended gzip members did the same.

**Cause.** A scan did not check a file that has to be unpacked, so the copy got a new cursor before the truncation was noticed.

**Fix.** A scan checks such a file whenever it has changed.

**Cost.** A followed file of that kind is unpacked twice at each change, where it was once.

**Test.** `TestALiveLogThatIsNotPlainTextMayBeCopiedAndTruncated` in `internal/write/ship`.
