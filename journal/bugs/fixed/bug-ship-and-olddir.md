# `ship` loses or repeats lines under logrotate's `olddir`

State: fixed

**Found by** an independent tester of `ship`, beside the real logrotate.

**How it shows.** Rotation moves or copies a log into another directory. Lines that `ship` had not read by then are not sent. Under rapid rotation the tester lost up to a third, mostly with no notice under `create`.
With four rotations between runs of `ship`, 400 of 900 lines were lost, under `create` and `copytruncate` alike.

Naming `old/*` too lost nothing in the same histories, with or without `--follow`. With `create` and no compression it stored each line once. With `compress` or `copytruncate` it repeated up to 800 of the 900.

**Cause.** Generations are looked for in the log's own directory. A file that a glob names elsewhere is known by its inode, but a copy or an archive there is not tied to the log.

**What failed.** `kinship` was made to take a named file of another directory for the log's generation, if it has such a name. With `old/*` named, all ten histories then stored each line once.
But it skipped `worker/app.log.1`, another program's generation that said the same as `app.log`. A loss is worse than a repeat, so it was not kept.

**Fix.** A log's watch remembers its old directories, whose files count as if they lay beside it. The kernel says where an open file has gone.
A file that was not open is sought one directory down, or among the named files, by its text. A directory that has a log of the same name is another program's.
[Dated text](../../ingest/ship-dated-text.md) is a copy in any directory.

**What is left.** A directory elsewhere that nobody named cannot be found by a stopped `ship`, or after a copy. It reports the loss, says what to name, and exits 1.

**Tests.** `TestRandomHistoriesOfDatedLines`, `TestRandomHistoriesOfUndatedLines`, `TestALogMayBeRotatedIntoAnotherDirectory`, `TestAnOpenLogShowsAnOldDirectoryAnywhere`, `TestARunFailsOnceIfItsLogWasRotatedOutOfSight` and `TestAGenerationInASubdirectoryMayBeAnotherLogs` in `internal/write/ship`.
