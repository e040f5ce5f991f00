# `[Error 1234] TRACE /x`, and `severity=critical` in a sentence, give a wrong level

State: fixed

**Found by** two independent testers of [the fix that caused it](bug-ordinary-layouts-are-misread.md).

**How it showed.** `TIME [Error 1234] TRACE /x not allowed` had the level `TRACE`. `ts=… user=ann opened ticket with severity=critical today` was `fatal`.

**Cause.** A capitalised word that opens a bracket was always taken for a tag, as in `[Error Handler] INFO`. Pairs that follow prose were settled like a record's, so any name for a level served.

**Fix.** A level, a space and a number in brackets are a level and a thread in any letter case, except after `Trace`, `Debug` or `Info`. A lone pair between two words in lower case is a field, and gives a level only if its name is `level`.
No line's time changes, so a keyed request keeps its batch IDs.

**Tried and dropped.** Counting `[error:12]` too. That made `[alert:12] INFO sent` fatal. The first fix also made `[Debug 3] ERROR boom` a debug line, as an independent tester showed.

**Cost.** `[Error 404] INFO handled` is an error, as it is with `error` or `ERROR`. `a=1 msg=card declined severity=error will retry` has no level.
At a line's end, `with severity=critical` still gives one: it is spelled like `msg=card declined severity=error`.

**Test.** `TestALevelOutranksABracketsFirstWord` and `TestWhatFollowsLeadingPairs` in `internal/write/intake/normal`.
