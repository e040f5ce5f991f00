# `ship` loses lines of a log that is written compressed, when it rotates

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `app.log.gz` lost its unread lines when it was copied and truncated, and a whole generation when it was renamed twice unseen. The run exited 0.

**Cause.** Every compressed name was taken for a finished generation, which rotation neither copies nor makes others from.

**What failed.** A fix let a compressed name with no number or date be a log, with `app.log.1.gz` and `app.log.gz.1` as its generations. An independent tester of it found that
`'*.log.gz'` then sent the generations of plain logs that nobody had named, and that an archive with the same text as its neighbour was skipped. It also missed names such as `svc-1.gz`. It was undone.

**Fix.** A compressed name is watched like any other, but has generations only once it has been seen to change or to be rotated. A copy takes its cursor once it is truncated.
A neighbour that the user named is never a lasting copy of it.

Random histories found one more cause: an archive that had been seen, and not yet read, could be truncated and refilled, and its new text was then read under the old cursor. Its first bytes are now compared.

**Cost.** The state has a watch for each compressed name. A named, lasting copy of such a log is sent, with a notice, unless its name ends in `bak`.

**Test.** `TestALogThatIsWrittenCompressedMayBeRotated` and `TestRandomHistoriesOfACompressedLog` in `internal/write/ship`.
`TestAFinishedArchiveHasNoGenerations` and `TestArchivesWithTheSameTextAreEachSent` guard against what the first fix did.
