# `ship` repeats three kinds of copy that it used to skip

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Each of these was stored twice, with a notice:

1. A new log that logrotate's `copy` had copied before `ship` saw it.
2. Under a glob, `copytruncate` to a short date such as `app.log-0107`, with over 5 seconds between the two steps.
3. `zcat app.log.1.gz > app.log.1`, of lines with no times.

**Cause.** The fixes for [`renamecopy`](bug-ship-loses-renamecopy-generation.md), [numbered twins](../undecidable/bug-ship-skips-new-numbered-twin.md) and [equal archives](bug-ship-loses-generation-equal-to-archive.md) sent whatever could be new by its name and birth, and ignored what proved a copy.

**Fix.** The file is a copy if:

1. a shared line has a time between the two births, or 8 such lines are older than the file and have several times;
2. a shared line has a time from the log's life, and a second before the file was born;
3. the log cannot have been copied to it and truncated: it has other text from before, or is rotated by renaming.

**Cost.** The first two are still sent if no line has such a time. A crash loop or a second worker leaves the same files, and a loss is worse than a repeat.

**Test.** `TestANewLogMayBeCopiedBeforeItIsSeen`, `TestACopyWithAShortDateIsNoTwin` and `TestAnArchiveWithNoTimesMayBeUnpackedBesideItself` in `internal/write/ship`.
