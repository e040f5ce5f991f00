# `ship` repeats a generation that is unpacked just after it was compressed

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Under `--follow`, `gunzip -k app.log.1.gz` within 10 seconds of the compression stored that generation twice.

**Cause.** An unpacked file was known only beside an open archive. The archive is not open while the deleted original still holds the cursor, nor if both appear between two scans.

**What failed.** A fix made a plain file wait beside an older archive of its name, and gave the archive the first claim to the cursor. With it, an independent tester lost a generation
of a crash loop in 10 of 12 runs, where none had been lost without it. It also missed an unpacked copy that is then renamed. A loss is worse than a repeat, so it was undone.

**Fix.** A plain file waits beside an older archive of its name only if it cannot be a renamed log: it was born after its own last write, as `gunzip -k` leaves it, or after the log that is now being written.
A file of the first kind that has an open archive's time and text is its copy under any name.

The older rule asked for neither sign, and so skipped an equal generation that was renamed beside an archive. It now does.

The first version of this fix made a new copy wait beside an archive that had since been renamed, and a random history (seed 26000223) repeated a generation.

**Cost.** If the log has rotated again before `ship` looks, these two leave the same files, so `ship` sends the text and says that it may be repeating:

| new lines | a repeat |
| --- | --- |
| `job > app.log; mv app.log app.log.1` | `zcat app.log.1.gz > app.log.1` |

A copy that is [unpacked and renamed before its archive has been read](bug-ship-repeats-renamed-unpacked-copy.md) can also be repeated.

**Test.** `TestAGenerationMayBeUnpackedAsSoonAsItIsCompressed`, `TestAnUnpackedGenerationMayBeRenamed`, `TestAGenerationThatIsRenamedBesideAnEqualArchiveIsSent` and `TestRandomHistoriesOfCopies` in `internal/write/ship`.
