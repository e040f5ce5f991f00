# `ship` dates a file by a date that one line mentions

State: fixed

**Found by** a test of the real programs.

**How it showed.** A job's output had no times, and one line said `myapp 1.2 (built DATE)`. All 300 lines were stored 39 days back, with no notice. In a log with times, a printed `{"id":1,"date":DATE}` took the stack trace after it back too.

**Cause.** Any line's time was lent to its neighbours, however weak the sign that it was the line's own.

**Fix.** A time in a late column, over a day before the file's, is a mention if the file has shown no time, none of the next 200 lines has one, and eight lines around it are no stack frames. An object with no message or level lends no time that is over a day behind the log's.

**What is left.** Two such mentions within 200 lines look like an old log with long events, and so does one among fewer than eight lines. They still lend their time.

**Test.** `TestAMentionedDateMovesNoNeighbour` in `internal/write/ship/parse`.
