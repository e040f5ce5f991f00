# `ship` skips a file because it begins or ends like one that it has sent

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A shorter file with the same header of 512 bytes was taken as read. So were a longer gzipped dump, a generation that began with
zeros, and a log that was rewritten with the same banner and footer. Ship exited 0.

**Cause.** A cursor knew only the first 512 bytes and the last 1,024, and compressed files were compared for 64 KiB.

**Fix.** A cursor holds checksums of every byte before it, at its place and at earlier ones. Text is skipped only up to a checksum that fits, and
files are compared to their ends. A followed file is read again, a part at each scan, while it changes.

Three cases remain. A cursor from 0.1.0 has only its two ends, so it is trusted once and then gets its checksum. A file that is emptied and refilled
unseen with every byte that it had cannot be told from one that was touched or appended to, so it counts as unchanged. And a copy that ends between
two checksums, and was never seen beside its source, is sent from the earlier one with a notice: its source is gone, and a checksum for every line
would make the state as large as the log.

**What failed or was guessed wrong.** The end of a half-written copy was first kept as one more checksum. It lay inside a line, and a random history
went on from there.

**Cost.** In three alternating runs by [the usual method](../../ingest/ship.md#speed-by-format), a JSON line took 1.88, 1.44 and 1.57 CPU-µs at 4ed6b19, and 1.73, 1.98 and 1.81 at 87f1bf5.
Logfmt went from 1.99, 1.97 and 2.27 to 2.12, 2.38 and 2.19, and plain text from 2.41, 2.05 and 2.28 to 2.38, 2.52 and 2.28.
At its start, ship reads again what it has sent of each file that has changed: 0.16 s for 247 MB in the page cache. Following reads up to 1
MiB more at each scan, or 64 KiB for each of many busy files. Sending a million lines took 2% and 16% more CPU, in two pairs of runs on a busy
machine. A busy log adds about 8 KB to the state.

**Test.** `TestAShorterFileWithTheSameHeaderIsSent`, `TestALongerDumpIsNoCopy`, `TestGenerationsThatStartWithZerosAreAllSent`,
`TestAFileRefilledBetweenTheSameEndsIsSent`, `TestRandomHistoriesOfAnyLog` in `internal/write/ship`.
