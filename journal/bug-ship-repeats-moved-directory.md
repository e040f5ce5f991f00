# `ship` repeats the logs of a directory that is replaced by its copy, if the old one is kept

State: open

**Found by** an independent tester of `ship`.

**How it showed.** Under `--follow`, `cp -a logs new; mv logs logs.old; mv new logs` stores again every line that was sent. So does pointing a link at the copy, in single runs too. Nothing is lost. 0.1.0 repeats fewer lines.

**Cause.** A cursor passes to a copy only once its own file is deleted or truncated. The old files still exist, so the copies count as new.

**What a fix needs.** A log that is renamed out of its directory, and followed by a generation with the same text, looks the same, and skipping that would lose lines. A cursor would have to record its directory's identity. It has not been tried.

**Test.** `TestADirectoryThatIsReplacedByItsCopyMayBeKept` in `internal/write/ship`.
