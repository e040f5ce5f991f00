# `ship` garbles UTF-8 that is appended to a UTF-16 file

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** One program starts a log in UTF-16, and another appends lines in UTF-8. Those are stored as one run of Chinese letters, joined to the lines around them, with no notice.

**Cause.** The byte-order mark names the encoding of the whole file, and nearly any two bytes are a letter in UTF-16.

**Fix.** Reading [stops before such bytes](../../ingest/ship-guesses-less.md#utf-8-after-utf-16), names their offset and exits 1. The text before them decodes as it did, so no cursor moves. The same holds for UTF-32, for pipes, and for an encoding that `--encoding` names.

**Tests.** `TestReadingStopsWhereUTF8IsAppendedToWideText` and `TestSoundUTF16IsNotTakenForUTF8` in `internal/write/ship`.
