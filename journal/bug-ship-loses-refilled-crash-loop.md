# `ship` loses a crash loop's lines under `copytruncate`

State: cannot be fixed

**Found by** random runs of logrotate, while [`renamecopy`](bug-ship-loses-renamecopy-generation.md) was being fixed.

**How it shows.** A log is copied and truncated, and before `ship` looks, the program writes every line that the log had, and perhaps more. Those lines are stored once for two generations. There is a notice only if the copy is named.

**Cause.** The log looks as if it had only grown, so the generation passes for a lasting copy of it.

**Fixed in part.** The state now records that a log has been seen to be copied and truncated. From then on, a lasting copy of its start is sent, which makes up for the lines that the cursor passed.
That holds for copies under 64 KiB whose lines have no times. Of 300 random runs of logrotate, two fifths of them crash loops, 15 lost lines before and 9 after. None repeated any.

**Tried and undone.** Two more rules: skipped copies were judged again once their log was known to be truncated, and a copy that was shorter than an older one, or than what `ship` had read, counted as a truncation.
Of 200 short runs, all crash loops under `copytruncate`, they took the runs that lost lines from 31 to about 26. But they [repeated lines in plain use](bug-ship-resends-skipped-copies.md), which was worse.

**Cost.** `cp app.log app.log.1` of such a log is sent again with a notice, if no truncation follows within 5 seconds.

**What cannot be fixed.** Until a truncation has been seen, these leave the same files, and the second must repeat nothing:

| new lines | a repeat |
| --- | --- |
| `echo a > app.log`, logrotate with `copytruncate`, `printf 'a\nb\n' >> app.log` | `echo a > app.log`, logrotate with `copy`, `echo b >> app.log` |
| the same, and later a second `copytruncate` that `ship` sees | `cp app.log app.log.1`, `echo b >> app.log`, and later the log's first `copytruncate` |
| `app.log` holds `a` and `b`. `copytruncate`, `a`, `copytruncate`, `a`, `b` and `c` | `cp app.log app.log.2`, a second copy that is cut short after `a`, and `c` |

A stopped `ship` has only the files, and a file keeps no record of a truncation. Either answer could be chosen, but to send such copies repeats the whole log at each run of logrotate's `copy`, which is plain use.

**No fix is left to try.** Every other sign has a harmless twin too. An empty generation is also left by a copy onto a full disk. An archive with a time from before the log was asked for is also an older generation, which must not be sent.
To act on either would be the undone rules again, with the same repeats.

**Tests.** `TestALogThatIsKnownToBeTruncatedMayBeRefilledWithMore` and `TestACopyThatIsUnfinishedShowsNoTruncation` in `internal/write/ship`. `TestALogMayBeRefilledWithMoreAtItsFirstTruncation`, `TestARefilledGenerationIsSentOnceTheLogIsSeenToBeTruncated` and `TestACopyThatIsShorterThanTheLogWasShowsATruncation` show the rest.
