# `ship` repeats a generation that is unpacked under another name before its archive is read

State: open

**Found by** the author of the fix for [freshly unpacked generations](bug-ship-repeats-freshly-unpacked.md).

**How it shows.** Between two looks, `app.log` is rotated and compressed, and someone runs `gunzip -k app.log.1.gz; mv app.log.1 app.log.old`. The generation is stored twice, with no notice. Nothing is lost.

**Cause.** A plain file under another name is known for a copy only beside an open archive, and this archive is not open yet.

**Left to try.** Let a file that was born after its own last write wait for any archive of its log that has its time. This was not built, and a wider rule of the kind once lost lines.

**Test.** `TestAGenerationMayBeUnpackedAndRenamedUnseen` in `internal/write/ship`.
