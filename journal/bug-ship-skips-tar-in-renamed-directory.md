# `ship` loses unseen lines that are left only in a tar archive of a renamed directory

State: open

**Found by** a review of the journal. It is the cost of [an earlier fix](bug-ship-repeats-compressed-old-directory.md). Commit a6ec326 has it too.

**How it shows.** While `ship` is stopped, a log is rotated, its directory is renamed and replaced, and the old log is packed by `tar --remove-files`. The next run exits 0, and never sends the lines of that archive.
On real processes it gave no notice. With `gzip` in place of `tar`, each line is stored once.

**Cause.** A file of the old directory that is younger than the new one may be a copy, so it is compared with the new log. A tar archive is not compared, and is not read.

**What failed.** Taking such an archive for a generation [stored the whole log again](bug-ship-repeats-compressed-old-directory.md).

**Left to try.** Compare each file of the archive with the logs that were sent. That was not built.

**Test.** `TestARenamedDirectorysUnseenLinesMayBeLeftOnlyInATarArchive` in `internal/write/ship`.
