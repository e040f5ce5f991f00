# `ship` repeats generations of an archive that is half written at several looks

State: fixed

**Found by** random histories of [appended archives](bug-ship-repeats-appended-archive.md), in 2 of 3,000 fresh seeds.

**How it showed.** Rotation runs `gzip -c app.log >> app.log.old.gz`, and `ship` has not reached a generation in the archive when the next is appended. That generation is stored twice. Nothing is lost.

**Cause.** A cursor was tried against an archive only if that had not changed since the cursor's file was seen to end.

**Fix.** It is tried after that too, and fits if its lines carry their own times.

**Limits.** Without times the text [could be a later generation's](../undecidable/bug-ship-cannot-tell-some-copies.md), so it is sent, now with a notice.

**Test.** `TestASmallArchiveMayBeHalfWrittenAtEveryLook` in `internal/write/ship`.
