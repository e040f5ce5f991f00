# Some of other tools' habits are searched for as text, with no hint

State: open

**Found by** a developer, who tried further spellings after [mending others](bug-typed-queries-get-no-hint.md).

**How it showed.** `service in (cart)`, `service in [cart payments]`, `level:"error,warn"`, `"slow","served"`, `level:(error)|(warn)` and
`grep timeout` give a complete answer with no line and no hint. `path contains api` gets no hint either.

**Cause.** Hints come from lists of habits, which judge the query's text alone. Most of these are spelled like ordinary pasted text, such as
`error in (main)` and `file contains errors`, which should get no hint.

**Not tried.** The gateway knows which fields are stored. It could give the hint when the answer is empty and the first word is a field's name.

**Test.** `TestHabitsThatLookLikePlainTextGetAHint` in `internal/model/query`.
