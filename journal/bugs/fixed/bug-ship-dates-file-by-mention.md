# `ship` dates a file by a date that one line mentions

State: fixed

**Found by** a test of the real programs.

**How it showed.** A job's output had no times, and one line said `myapp 1.2 (built DATE)`. All 300 lines were stored 39 days back, with no notice. In a log with times, a printed `{"id":1,"date":DATE}` took the stack trace after it back too.

**Cause.** Any line's time was lent to its neighbours, however weak the sign that it was the line's own.

**Fix.** A time in a late column, over a day before the file's, is a mention if the file has shown no time, none of the next 200 lines has one, and eight lines around it are no stack frames. An object with no message or level, after a logger's line, lends no time that is over a day behind that.

**What failed.** An independent tester showed two regressions. No such object lent an older time, so the untimed lines of an access log that came newest file first were days late. And every event of an old log passed for a mention if each had over 200 lines. Now an object that follows another is a record, and a second, different date is no mention.

**Cost.** The first event of such a log still takes the time of shipping, with a notice. So does a job's log whose only time is in a heading, such as `=== DATE ===` or apt's `Log started:`, if it is shipped over a day later. 0.3.2 gave those lines the heading's date.

**What is left.** [Two mentions](bug-ship-dates-file-by-two-mentions.md) look like an old log with long events, and so does one among fewer than eight lines. They still lend their time.

**Tests.** `TestAMentionedDateMovesNoNeighbour`, `TestALineTakesTheTimeOfOlderRecordsThatFollowNewer` and `TestAnOldLogWithLongEventsKeepsItsTimes` in `internal/write/ship/parse`.

**Since replaced.** [Mentions are no longer counted](../../ingest/ship-guesses-less.md#times-inside-sentences).
