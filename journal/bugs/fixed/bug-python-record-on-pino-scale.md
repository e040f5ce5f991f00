# A Python record's errors were stored as warnings

State: fixed

**Found by** a review of [an earlier fix](bug-ordinary-layouts-are-misread.md).

**How it showed.** `{"level":40,"pathname":"a.py","threadName":"main","msg":…}` had the level `warn`.

**Cause.** Only `lineno` and `funcName` together kept a number off pino's scale.

**Fix.** So do any two of Python's names. The level changes after the line is measured, so a retry keeps its IDs.

**Test.** `TestAPythonRecordIsReadOnItsOwnScale` in `internal/write/intake`.
