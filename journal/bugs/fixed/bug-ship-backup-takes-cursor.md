# A backup made while `ship` is stopped makes it send a rotated file again

State: fixed

**Found by** a review of the code of `ship`.

**How it showed.** With `app.log.bak` and `app.log.1.gz` both new, lines were stored twice.

**Cause.** The backup took the cursor first.

**Fix.** A backup has the last claim, and may be a copy of a file that has since been rotated.

**Cost.** None.

**Test.** `TestABackupMadeUnseenDoesNotTakeTheCursor` in `internal/write/ship`.
