# `ship` stores a line that is still being written as two

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Run twice on a log that is flushed in blocks, it stored two halves that nobody wrote. A review found the same in a followed UTF-16
file, after 5 seconds.

**Cause.** Without `--follow`, the end of a file ended its last line.

**Fix.** A last line waits while a program has the file open for writing, which a lease shows. Where the kernel will not say, it waits while the file
changes or ends at a block. If a line that was sent grows all the same, it is sent again whole, with a notice. Its first part then stays: a closed
file with no last newline looks finished, and must be sent.

**What failed or was guessed wrong.** The first version waited for the file to rest, so one run on a busy log never ended.

**Cost.** One run may wait 2 seconds for such a line.

**Test.** `TestOneRunLeavesALineThatIsBeingWritten`, `TestOneRunEndsThoughItsLogNeverRests`, `TestALineThatWasSentTooSoonIsSentWhole`,
`TestAFollowedWideFileWaitsForItsNewline` in `internal/write/ship`.
