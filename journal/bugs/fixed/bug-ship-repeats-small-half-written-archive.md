# `ship` repeats a generation of a small archive that is half written when it starts

State: fixed

**Found by** random histories of [appended archives](bug-ship-repeats-appended-archive.md).

**How it shows.** Rotation runs `gzip -c app.log >> app.log.old.gz`, the archive has under 512 bytes of text, and `ship` starts in the middle of an append. An earlier generation is stored twice. Nothing is lost.
With longer lines, the same history repeats nothing.

**Cause.** An unfinished archive was not opened until it yielded a whole head of 512 bytes. A cursor that was given up in that look was not tried against the archive afterwards.

**Fix.** A rotated archive that has a cursor is opened as soon as it yields the head that the cursor has seen.

**Tests.** `TestASmallArchiveMayBeHalfWrittenWhenShipStarts` in `internal/write/ship`. `TestRandomHistoriesOfCopies` has short lines in half of its appended archives.
