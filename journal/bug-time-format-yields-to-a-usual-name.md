# With `--time-format` alone, a member with a usual name overrules the one that fits

State: open

**Found by** an independent tester of the parser. It is the cost of [an earlier fix](bug-time-format-takes-any-date.md). Commit a6ec326 dated these lines rightly.

**How it shows.** With `--time-format '%d/%m/%Y %H:%M:%S'`, `{"logged":"05/01/2027 10:00:00","t":1700000000}` is stored in 2023. Adding `--time-field logged` puts it right.

**Cause.** The best of the usual names that holds a time serves, in the layout or not.

**What failed.** Taking the first member that fits, as a6ec326 did, stored `{"time":"2027-01-05T10:00:00Z","due":"17/01/2027 09:00:00"}` under its due date. The two records have the same shape, so that fix was kept.

**Left to try.** Let only the surest names, such as `time`, overrule a member that fits. That was not built.

**Test.** `TestALayoutFindsALinesTimeBesideAnotherUnderAUsualName` in `internal/write/ship/parse`.
