# `ship` repeats a copy that leaves the same files as new lines would

State: undecidable

**Found by** the author of the fixes that the table links to.

**How it shows.** A file is a copy of lines that were sent, and they are stored again. `ship` says that it may be repeating, except where generations have the very same text. Nothing is lost.

**Why no fix is possible.** Each row's histories leave the same names, bytes and order of times, and `ship` sees only files. A rule that skips the repeat also skips the new lines, and a loss is worse than a repeat.

| case | new lines | a repeat |
| --- | --- | --- |
| [a numbered name](../fixed/bug-ship-takes-numbered-twin-for-copy.md) | `echo a > worker; echo a > worker-1` | `echo a > worker; cp worker worker-1` |
| [a plain archive](../fixed/bug-ship-repeats-appended-archive.md) | `app.log` holds `a`. Then `echo a >> app.log.old; : > app.log` | `cat app.log >> app.log.old; : > app.log` |
| [a directory](../fixed/bug-ship-repeats-moved-directory.md) | `mkdir new; job > new/app.log; mv logs old; mv new logs` | `cp -r logs new; mv logs old; mv new logs` |
| [an unpacked generation](../fixed/bug-ship-repeats-freshly-unpacked.md), after another rotation | `job > app.log; mv app.log app.log.1` | `zcat app.log.1.gz > app.log.1` |
| [equal generations](../fixed/bug-ship-repeats-chain-of-copies.md) | `job > app.log.2` | `cp app.log.1 app.log.2` |
| [a compressed copy](../fixed/bug-ship-loses-compressed-crash-loop.md) of a log with an equal generation | that generation's archive | `gzip -c app.log > app.log.1.gz` |
| a directory whose log is rotated before `ship` sees it, which replaces the times that `cp -a` kept | `mv logs old; mkdir logs; job > logs/app.log`, more lines, logrotate | `cp -a logs new; mv logs old; mv new logs`, more lines, logrotate |
| [a copy of a log that `ship` has not seen yet](../fixed/bug-ship-loses-renamecopy-generation.md) | logrotate's `renamecopy`, and the job says the same again in the new log | logrotate's `copy` |

An independent tester's random runs of logrotate met the last two: 16 of 734 lines and 9 of 14 were repeated, where 5369d50 was exact. In the second, the lines' times were whole seconds, all in the second of the log's birth, which shows nothing.
On real processes, 5369d50 loses the new lines of both rows (16 and 9), and they are now stored. So the repeats are the price of those fixes.

**Safe behaviour.** [Dated text](../../ingest/ship-dated-text.md) is skipped. Other text is sent, with a notice. So is any lasting copy of an undated log, since it could be a twin or a crash loop's generation.

**Tests.** `TestACopyIsSkippedIfDatedAndOtherwiseSentWithANotice` and `TestRandomHistoriesOfUndatedLines` in `internal/write/ship`.
