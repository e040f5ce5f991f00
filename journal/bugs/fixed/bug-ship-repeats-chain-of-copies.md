# `ship` repeats generations that rotation shifts by copying

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** With `cp app.log.1 app.log.2; cp app.log app.log.1; : > app.log`, generations are stored again under their next number. Nothing is lost.

**Cause.** Ship assumes that rotation copies only the file that is being written. That is how it tells apart generations with the same text.

**Fix.** Once a generation has been overwritten, which renaming never does, its cursor may pass to a file with a higher number that has its text and is not older. Until then such a file waits, for up to 5 seconds.

**What failed.** The first version lost a generation in random histories: a file that had taken a cursor was still on record as that cursor's copy, and was skipped when it later held an equal generation. Taking a cursor now clears the record.

**Cost.** Generations with the very same text can still be repeated, since overwriting one with another leaves no trace.

**Test.** `TestGenerationsMayBeShiftedByCopying` and `TestRandomHistoriesOfCopies` in `internal/write/ship`.
