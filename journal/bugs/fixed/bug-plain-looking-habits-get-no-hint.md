# Some of other tools' habits are searched for as text, with no hint

State: fixed

**Found by** a developer, who tried further spellings after [mending others](bug-typed-queries-get-no-hint.md).

**How it showed.** `service in (cart)`, `service in [cart payments]`, `level:"error,warn"`, `"slow","served"`, `level:(error)|(warn)` and
`grep timeout` give a complete answer with no line and no hint. `path contains api` gets no hint either.

**Cause.** Hints come from lists of habits, which judge the query's text alone. Most of these are spelled like ordinary pasted text, such as
`error in (main)` and `file contains errors`, which should get no hint.

**Fix.** The stored lines decide. If a complete search or count has no line, the gateway tries the other reading, and offers it only if that finds a line.
So pasted text that is found never gets this hint, nor does text whose first word is no field.

The first fix gave no such hint before a `stats` stage, as an independent tester noticed.

**Cost.** An empty answer to such a query takes one probe more, within the eighth of `timeout` that probes have. Like the other hints from stored lines, it is skipped while searches queue, and a tail gets none.
Nor does an answer that has lines, as that of `NOT service in (cart)`.

**Test.** `TestHabitsThatLookLikePlainTextHaveAnotherReading` in `internal/model/query/syntax`, and `TestAPlainLookingHabitGetsAHintOnlyIfItsReadingFindsWhatWasMissed` in `internal/read/search`.
