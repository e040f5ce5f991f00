# With `--time-format` alone, a member with a usual name overrules the one that fits

State: fixed

**Found by** an independent tester of the parser. It was the cost of [an earlier fix](bug-time-format-takes-any-date.md).

**How it showed.** With `--time-format '%d/%m/%Y %H:%M:%S'`, `{"logged":"05/01/2027 10:00:00","t":1700000000}` was stored in 2023.

**Cause.** The best of the usual names that held a time served, in the layout or not.

**What failed.** Taking the first member that fits, as a6ec326 did, stored `{"time":"2027-01-05T10:00:00Z","due":"17/01/2027 09:00:00"}` under its due date.

**Fix.** Only `time` and `@timestamp` overrule a member that fits, and a number under them only if it is about as old as the file. `--time-field` names any other.

**Test.** `TestALayoutFindsALinesTimeBesideAnotherUnderAUsualName` in `internal/write/ship/parse`.
