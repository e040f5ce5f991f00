# `ship --follow` skips a crash loop's generation under logrotate's `renamecopy`

State: fixed

**Found by** an independent tester of `ship`.

**How it shows.** logrotate has `renamecopy` and `create`. A program writes generations of 1, 6, 2 and 3 of the same steps, 0.4 to 1.3 seconds apart. `ship` runs throughout, and every generation stays on disk. Two lines, the size of the third generation, are never sent, and there is no notice. This showed in 10 runs of 10, and in none of 5 with `create` alone.

The test varies the moments at which `ship` looks. Some lose two lines, and others store six lines twice.

**Cause.** `renamecopy` renames the log to `app.log.tmp`, makes the new log, and then copies the old one to `app.log.1`. So a generation is born after the log that follows it.

- The loss: a generation that `ship` had never seen, and that was the start of the new log, passed for a copy of that log.
- The repeats: the deleted `app.log.tmp` gave its cursor to the first file that started with its text, which could be a later and longer generation.

**Fix.**

- A plain file that was born before `ship` first saw the log, or while `app.log.tmp` exists, may be the generation before (`mayPrecede`). It waits 5 seconds for a truncation, and is then sent.
- An `app.log.tmp` that is older than the log is a generation, even if `ship` never saw it under the log's name. A younger one is not.
- A deleted file's cursor goes first to a file with its very text (`copiesDeletedFile`). A plain generation leaves older cursors to the archives, which are older.

**Wrong guess.** The loss was first put down to the deleted file. The first two rules for it still lost lines in 3 of 1,000 random histories, in which `ship` first saw a generation as `app.log.tmp`.
Those histories also showed that a `.tmp` file of under 10 bytes was never opened, in case it was a compressed file's start.

**The fix caused a loss of its own,** which random runs of logrotate with `nocreate` showed. The next, equal generation took the deleted file's cursor, and that file's archive then passed for one from before the log was asked for.
An archive that has the deleted file's time now has the first claim (`hasSureHeir`). `TestRandomCrashLoopsThatMakeTheirOwnLogs` shows it.

**Cost.** A lasting copy, as from logrotate's `copy`, is sent with a notice in two cases, if it was made before `ship` first saw the log's file:
that file is newer than the first request for the log, or the copy is named, under 64 KiB, and has no times in its lines. Neither holds if [its lines' times prove a copy](bug-ship-repeats-copies-after-twin-fixes.md).

**Tests.** `TestGenerationsThatAreRenamedAndCopiedMayStartAlike` and `TestRandomCrashLoopsThatAreRenamedAndCopied` in `internal/write/ship`.
