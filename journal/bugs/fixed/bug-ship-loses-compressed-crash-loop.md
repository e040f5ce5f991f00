# `ship` can lose a generation of a crash loop that is compressed twice in quick succession

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Under `--follow`, a program wrote the same lines with no times in each generation, and logrotate ran twice within a second, with `create` and `compress`.
One generation was never sent, in 7 of 12 runs. With different text in each generation, none was lost.

**Cause.** Logrotate makes the new log before it compresses the old, and an archive waits 10 seconds for the cursor of its deleted file. That led to three mistakes:

- The new log was born beside the deleted one and had its text, so it took that cursor, as rsync's copy would. The waiting archive was no longer counted as a rival.
- A second generation waited as a copy of the deleted file, whose cursor was already spoken for, and so had no cursor when it was compressed.
- An archive with no cursor, born after the live log was first seen, was set aside for good as that log's backup.

**Fix.** A deleted file for which an archive waits gives its cursor to nothing else, and holds back no other plain file. An archive is no backup of the live log if its text also fits an earlier generation.

**Wrong guess.** That two archives took one cursor. The test that stood for this bug failed for another reason: it never let a possible copy finish its wait. It was replaced.

**Cost.** A lasting compressed copy of a live log is sent, with a notice, if an earlier generation had the same text. Nothing tells it from that generation's archive.

**Test.** `TestACrashLoopThatIsCompressedTwiceBetweenLooksLosesNothing` and `TestRandomCrashLoops` in `internal/write/ship`. The second failed on 55 of 1,000 seeds, and now on none of 8,000.
With real processes and `gzip`, 21 of 24 logs lost a generation, and now none.
