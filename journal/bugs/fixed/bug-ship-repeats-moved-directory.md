# `ship` repeats the logs of a directory that is replaced by its copy, if the old one is kept

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Under `--follow`, `cp -a logs new; mv logs logs.old; mv new logs` stores again every line that was sent. So does pointing a link at the copy, in single runs too. Nothing is lost. 0.1.0 repeats fewer lines.

**Cause.** A cursor passes to a copy only once its own file is deleted or truncated. The old files still exist, so the copies count as new.

**Tried, and undone.** A file that had taken an open file's name got a cursor past the text that both shared, if it had the old file's time of modification, or shared lines
with times of their own and was older than the renaming. An independent tester showed two losses:

- A new release whose banner has a fixed date passed for a copy, and its first lines were skipped in silence. That lines have times proves nothing.
- The old file's cursor was marked as ended, to keep it from the copy's generations. Its last lines were then lost if it was compressed.

**Fix.** A copy gets a cursor of its own, past the lines that it shares with the old file, if one of these shows that they were copied (`fork.go`). The old file's cursor stays as it is.

- The copy has the old file's time of modification, which is from before its own birth, as after `cp -a`, `rsync -a` or `tar`.
- Its directory has the old directory's time in the same way. That lasts while the log is written to.
- A shared line carries a time between the births of the two files. A banner's date is from before both.

If both files have been written to since the copy, they may have got equal lines, so only what is known to be older than the copy is skipped. Shared lines that were not yet read are read from the copy.

**Wrong guess.** The copy first waited until the old file's shared lines had been read. Random histories showed that it was then lost if its directory was replaced again, since it had no cursor yet.

**What remains** [cannot be told](../undecidable/bug-ship-cannot-tell-some-copies.md) from a new release: a copy that keeps no times, of lines with no time from the old file's life. It is sent with a notice.
So is any copy on a file system that keeps no times of birth, or of UTF-16 with no byte-order mark.

**Tests.** `TestADirectoryThatIsReplacedByItsCopyMayBeKept` and `TestRandomHistoriesOfCopies` in `internal/write/ship`. `TestANewReleasesBannerIsNoCopy`,
`TestTheLogOfADirectoryThatWasCopiedMayBeCompressed` and `TestALogAndItsCopyMayGoOnWithTheSameLine` guard against losses.
