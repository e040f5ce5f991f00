# `ship` loses or repeats rotated lines if the log's name has a date or a number, or is a link

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `worker-1` and `app-2027-01-05.log` lost a generation after two rotations, and their copies were sent twice under a wide glob.
Behind a link to the newest dated file, a whole day was skipped. Ship exited 0.

**Cause.** Ship decided from a name alone whether a file was a log or a rotated one. It took these logs for rotated files, and so watched nothing for
them.

**Fix.** Any name that is asked for is a log. Another file is its generation if one of the names that rotation could have made it from is watched, or
fits a glob. A link that moves teaches the shape of its targets. A glob remembers when it was first asked for, so a log that came and was rotated
unseen is found too.

**What failed or was guessed wrong.** The first conversion of an older state missed the days behind a link that had moved since. A run against the
real 0.1.0 showed it.

**Cost.** Version 3 of the state. Version 1 is converted when it is opened.

**Test.** `TestALogMayHaveAnyName`, `TestDaysBehindALinkAreAllSent`, `TestALogThatCameAndWasRotatedUnseenIsSent`, `TestRandomHistoriesOfAnyLog`,
`TestVersion1StateSendsNothingTwice` in `internal/write/ship`.
