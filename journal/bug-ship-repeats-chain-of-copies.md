# `ship` repeats generations that rotation shifts by copying

State: open

**Found by** an independent tester of `ship`.

**How it showed.** With `cp app.log.1 app.log.2; cp app.log app.log.1; : > app.log`, generations are stored again under their next number. Nothing is lost.

**Cause.** Ship assumes that rotation copies only the file that is being written. That is how it tells apart generations with the same text.

**What a fix needs.** A rotated file's cursor would pass to a plain copy once that file is overwritten, without ever passing to another generation with the same text. It has not been tried.

**Test.** `TestGenerationsMayBeShiftedByCopying` in `internal/write/ship`.
