# `ship` loses a crash loop's lines under `copytruncate`

State: undecidable

**Found by** random runs of logrotate, while [`renamecopy`](../fixed/bug-ship-loses-renamecopy-generation.md) was being fixed.

**How it shows.** A log is copied and truncated, and before `ship` looks, the program writes every line that the log had, and perhaps more. Those lines are stored once for two generations. There is a notice only if the copy is named.

**Cause.** The log looks as if it had only grown, so the generation passes for a lasting copy of it.

**Tried first.** The state recorded that a log had been seen to be copied and truncated. From then on, a lasting copy of its start was sent.
That held for copies under 64 KiB whose lines have no times. Of 300 random runs of logrotate, two fifths of them crash loops, 15 lost lines before and 9 after. None repeated any.

**Tried and undone.** Two more rules: skipped copies were judged again once their log was known to be truncated, and a copy that was shorter than an older one, or than what `ship` had read, counted as a truncation.
Of 200 short runs, all crash loops under `copytruncate`, they took the runs that lost lines from 31 to about 26. But they [repeated lines in plain use](../fixed/bug-ship-resends-skipped-copies.md), which was worse.

**Why it cannot be decided.** These leave the same files, and need different answers:

| new lines | a repeat |
| --- | --- |
| `echo a > app.log`, logrotate with `copytruncate`, `printf 'a\nb\n' >> app.log` | `echo a > app.log`, logrotate with `copy`, `echo b >> app.log` |
| the same, and later a second `copytruncate` that `ship` sees | `cp app.log app.log.1`, `echo b >> app.log`, and later the log's first `copytruncate` |
| `app.log` holds `a` and `b`. `copytruncate`, `a`, `copytruncate`, `a`, `b` and `c` | `cp app.log app.log.2`, a second copy that is cut short after `a`, and `c` |

**Safe behaviour.** Every lasting copy of [undated text](../../ingest/ship-dated-text.md) is sent, with a notice, which makes up for the lines that the cursor passed. Logrotate's `copy` then repeats such a log.

**Tests.** `TestALogMayBeRefilledWithMoreAtItsFirstTruncation`, `TestARefilledGenerationIsSentOnceTheLogIsSeenToBeTruncated` and `TestRandomHistoriesOfUndatedLines` in `internal/write/ship`.
