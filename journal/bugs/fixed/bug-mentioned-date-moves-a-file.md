# One line that mentions a date makes `ship` store a whole file under it

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** A log of 1,000 lines had no times, and one line said `INFO:root:Next run: 2027-02-01 03:00:00`. All 1,000 were stored on that day, weeks ahead, with no notice.
`INFO: Last backup: …` did the same with a past date, and overruled a container runtime's time and OTLP's observed time.

**Cause.** `ship` passed over a time from after the file's last change [only in records](bug-ship-takes-later-date.md). And any time within three words of a leading level counted as the line's, which the lines around it then borrowed.

**Fix.** A plain line's time that lies over a day after both the file's last change and the present is no time, as at the gateway. Nor, by any route, is one after a level, prose and a label such as `eta=`, or such as `run: ` if the time ends the line.

**What failed.** At first `run: ` counted wherever it stood. An independent tester showed that every line of the layout `INFO root main: TIME message` then lost its time.

**Cost.** A plain log whose clock is days ahead takes the time of shipping, with a notice, unless `--time-format` is given.

**Limits.** A past date after a single word, as in `INFO backup: …`, has the shape of a logger's name and its time, and [still counts](../undecidable/bug-prose-looks-like-a-header.md).

**Tests.** `TestADateThatALineMentionsIsLentToNoOther` and `TestALinesTimeMayFollowItsLevelAndItsLoggersName` in `internal/write/ship/parse`, and `TestALabelledTimeIsNotTheLines` in `internal/write/intake`.
