# `ship` dates a file without times by a date that two lines mention

State: fixed

**Found by** an independent tester of [the fix for one mention](bug-ship-dates-file-by-mention.md).

**How it showed.** A program writes no times, and says `myapp 1.2 (built DATE)` at each start. If two starts are within 200 lines, the whole file is stored under that date, with no notice. So are the lines after the second of two different dates, however far apart.

**Cause.** Only a lone date counts as a mention. Two look like an old log whose time is in a late column.

**Fix.** [Mentions are no longer counted](../../ingest/ship-guesses-less.md#times-inside-sentences). A time inside a sentence dates its own line and stack trace, and no other line. The others take the time of shipping, with a notice.

**Tests.** `TestABannerThatComesTwiceMovesNoLine` and `TestATimeInASentenceDatesOnlyItsOwnEvent` in `internal/write/ship/parse`.
