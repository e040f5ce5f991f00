# `ship` repeats a generation that is unpacked just after it was compressed

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Under `--follow`, `gunzip -k app.log.1.gz` within 10 seconds of the compression stored that generation twice.

**Cause.** An unpacked file was known only beside an open archive. The archive is not open while the deleted original still holds the cursor, nor if both appear between two scans.

**Fix.** A plain file beside an older archive of its name waits for as long as the archive does, and the archive has the first claim to the cursor. The two must share their time of modification, or lines that carry their own times.

**Cost.** A few `stat` calls for each new rotated file.

**Test.** `TestAGenerationMayBeUnpackedAsSoonAsItIsCompressed` in `internal/write/ship`.
