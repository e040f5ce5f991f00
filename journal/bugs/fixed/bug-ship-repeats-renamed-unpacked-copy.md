# `ship` repeats a generation that is unpacked under another name before its archive is read

State: fixed

**Found by** the author of the fix for [freshly unpacked generations](bug-ship-repeats-freshly-unpacked.md).

**How it shows.** Between two looks, `app.log` is rotated and compressed, and someone runs `gunzip -k app.log.1.gz; mv app.log.1 app.log.old`. The generation is stored twice, with no notice. Nothing is lost.

**Cause.** A plain file under another name was known for a copy only beside an open archive, and this archive was not open yet.

**Fix.** A file that was born after its own last write, and has the time of an older archive of its log to the nanosecond, waits until that archive is open (`beingUnpacked`).
Waiting skips nothing. The rule that then finds it a copy is unchanged, and compares all the text.

**Test.** `TestAGenerationMayBeUnpackedAndRenamedUnseen` in `internal/write/ship`.
