# `ship` splits a printed list into backdated lines

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** A JSON log had the line `{"orders":[{"date":…},{"date":…}]}`. Each order was stored as a line, on its own date, and the name `orders` was dropped.

**Cause.** Any object whose only member was a list of objects with times passed for an export, such as `{"Records":[…]}`.

**Fix.** After a logger's line, it stays one line if its first element has no message or level, and no time but a member `date`.

**What is left.** With a surer name for the time, or before a run has read a logger's line, it has the shape of an export, and is read as one.

**Test.** `TestAListThatALogPrintsStaysOneLine` in `internal/write/ship/parse`.
