# `ship` repeats a backup that was made while it was stopped

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** While `ship` was stopped, a log was rotated, written to, and copied over an older `app.log.bak`, or compressed to `app.log.bak.gz`. The backup's lines were stored twice, although each had its own time. 5369d50 has this too.

**Cause.** A file that is older than the log, or an archive from before `ship` first saw the log, may be an earlier generation with the same text. The lines' times were not asked.

**Fix.** It is a copy if the shared lines have two different times from the log's own life. No banner has those, and no crash loop writes them again.

**Cost.** None. Without such lines, the backup is [still sent](../undecidable/bug-ship-cannot-tell-some-copies.md).

**Test.** `TestABackupThatIsMadeUnseenIsKnownByItsLinesTimes` in `internal/write/ship`.
