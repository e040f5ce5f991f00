# A logger that is named like a level, and stands before the level, is taken for it

State: cannot be fixed

**Found by** an independent tester, as a lead.

**How it shows.** `TIME - TRACE - ERROR - lost` is stored with `level=TRACE`, and `TIME [alert] INFO sent` with `level=fatal`. [Python's usual layout](bug-logger-is-the-level.md) is read rightly if the name is in lower case.

**Why no fix is possible.** Layouts put the level before the logger as well as after it. The first line is also a trace from a logger named `ERROR`, and the second an alert whose message starts with `INFO`. Each needs another answer for the same bytes.
A sender that gives the level as a field is not affected.

**Test.** `TestALoggerInCapitalsOrBracketsIsNotTheLevel` in `internal/write/intake/normal`.
