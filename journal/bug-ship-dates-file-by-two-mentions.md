# `ship` dates a file without times by a date that two lines mention

State: open

**Found by** an independent tester of [the fix for one mention](bug-ship-dates-file-by-mention.md).

**How it shows.** A program writes no times, and says `myapp 1.2 (built DATE)` at each start. If two starts are within 200 lines, the whole file is stored under that date, with no notice. So are the lines after the second of two different dates, however far apart.

**Cause.** Only a lone date counts as a mention. Two look like an old log whose time is in a late column.

**Why it stays.** Such a log can have two events in one second, and only the words before the date tell the two apart. A wider rule was tried for one mention, and stored old logs at the present.

**Test.** `TestABannerThatComesTwiceMovesNoLine` in `internal/write/ship/parse` is expected to fail.
