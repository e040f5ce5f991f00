# `ship` repeats a generation of a small archive that is half written when it starts

State: open

**Found by** random histories of [appended archives](bug-ship-repeats-appended-archive.md).

**How it shows.** Rotation runs `gzip -c app.log >> app.log.old.gz`, the archive has under 512 bytes of text, and `ship` starts in the middle of an append. An earlier generation is stored twice. Nothing is lost.
With longer lines, the same history repeats nothing.

**Cause.** An unfinished archive cannot be opened until it yields a whole head of 512 bytes. A cursor that is given up in that look is not tried against the archive afterwards.

**Left to try.** Open the archive with the head that its finished members give, or give up no cursor of a log while one of its archives is unfinished. Neither was built.

**Test.** `TestASmallArchiveMayBeHalfWrittenWhenShipStarts` in `internal/write/ship`. `TestRandomHistoriesOfCopies` pads its lines to stay clear of this bug.
