# `ship` repeats a resumed gzip or tar stream that ends badly

State: fixed

**Found by** an independent tester of [the fix for a new writer's text](bug-ship-loses-next-writer-after-packed-stream.md), which brought it in.

**How it showed.** `ship` restarted on a kept pipe, between two members of gzip or inside a tar. Within 1 MiB the writer died. Every line since the restart was stored twice, and for tar `ship` exited 0.

**Cause.** After any fault, the bytes since the restart were read afresh if they began like a text, although they had been unpacked well and sent.

**Fix.** They are not read afresh if the old stream has given their text, or if it is an archive and they have its zeros. The fault is then reported.
The kind of fault cannot decide it: a new writer's short text also ends as a stream that is cut short.

**Cost.** A run that resumes a packed stream keeps its first 2 MiB of text in memory.

**Test.** `TestAResumedStreamThatEndsBadlyIsNotRepeated` in `internal/write/ship`.
