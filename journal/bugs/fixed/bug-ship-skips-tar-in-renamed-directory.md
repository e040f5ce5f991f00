# `ship` loses unseen lines that are left only in a tar archive of a renamed directory

State: fixed

**Found by** a review of the journal. It is the cost of [an earlier fix](bug-ship-repeats-compressed-old-directory.md). Commit a6ec326 has it too.

**How it shows.** While `ship` is stopped, a log is rotated, its directory is renamed and replaced, and the old log is packed by `tar --remove-files`. The next run exits 0, and never sends the lines of that archive.
On real processes it gave no notice. With `gzip` in place of `tar`, each line is stored once.

**Cause.** A file of the old directory that is younger than the new one may be a copy, so it is compared with the new log. A tar archive is not compared, and is not read.

**What failed.** Taking such an archive for a generation [stored the whole log again](bug-ship-repeats-compressed-old-directory.md).

**Fix.** Each file of an archive in that directory is judged by its name and its text. The archive's cursor skips those that were not asked for, and the text that another cursor accounts for.
An archive that lies elsewhere is not found, and the log that was seen is reported as lost.

**Tests.** `TestARenamedDirectorysUnseenLinesMayBeLeftOnlyInATarArchive` and `TestARenamedDirectoryMayBeCompressed` in `internal/write/ship`.

**Since replaced.** [The rule for tar archives](../../ingest/ship-guesses-less.md#tar-archives) deleted this fix. Such an archive is now left unread, with a notice, and `tar_test.go` has the tests.
