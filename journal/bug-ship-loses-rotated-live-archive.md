# `ship` loses lines of a log that is written compressed, when it rotates

State: open

**Found by** an independent tester of `ship`.

**How it showed.** `app.log.gz` lost its unread lines when it was copied and truncated, and a whole generation when it was renamed twice unseen. The run exited 0.

**Cause.** Every compressed name was taken for a finished generation, which rotation neither copies nor makes others from.

**What failed.** A fix let a compressed name with no number or date be a log, with `app.log.1.gz` and `app.log.gz.1` as its generations. An independent tester of it found that
`'*.log.gz'` then sent the generations of plain logs that nobody had named, and that an archive with the same text as its neighbour was skipped. It also missed names such as `svc-1.gz`. It was undone.

**What a fix needs.** Evidence that a compressed file is being written, such as having seen it grow, in place of its name.

**Test.** `TestALogThatIsWrittenCompressedMayBeRotated` in `internal/write/ship`.
