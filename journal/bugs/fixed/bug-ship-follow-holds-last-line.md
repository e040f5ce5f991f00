# `ship --follow` never sends a last line that has no newline

State: fixed

**Found by** an independent test of `ship`.

**How it showed.** A crashed program's last words, and a job's whole report, stayed in their files with no notice.

**Cause.** `endText` returned for any followed log before it asked whether the file had a writer.

**Fix.** The line is sent once the file has no writer and has been silent for 30 s, or else after an hour. A run that stops before then says that it waits.

**Cost.** A program that closes its log in the middle of a line for over 30 s has that line stored in part, marked, and again whole.

**Test.** `TestAFollowedLogsLastLineWaitsOnlyForAWriter` in `internal/write/ship`.

**Found in the fix.** The first fix waited 5 s, and so repeated a script's `echo -n` line that was finished 15 s later.
