# `ship` loses lines if a log is rotated and its directory renamed before it looks

State: open

**Found by** an independent tester's random runs of logrotate.

**How it shows.** A log is copied and truncated, and then its directory is renamed, both between two of `ship`'s looks or while it is stopped. The copy's unread lines, and the log's new ones, are not sent.
`ship` reports that the log was truncated and that no copy was found. 5369d50 has this too.

**Cause.** In a [renamed directory](bug-ship-loses-renamed-directory.md), `ship` follows only the files that have a cursor. No pattern names the others, so they count as nobody's generations.

**Left to try.** A cursor's `directories` lead to the renamed directory even if its file is gone. The log could be watched there as well, so that its generations are asked for.
Those must then be told from their namesakes in a copy of the directory. This was not built.

**Test.** `TestALogMayBeRotatedJustBeforeItsDirectoryIsRenamed` in `internal/write/ship`.
