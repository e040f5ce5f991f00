# `ship --follow` skips a crash loop's generation under logrotate's `renamecopy`

State: open

**Found by** an independent tester of `ship`.

**How it shows.** logrotate has `renamecopy` and `create`. A program writes generations of 1, 6, 2 and 3 of the same steps, 0.4 to 1.3 seconds apart. `ship` runs throughout, and every generation stays on disk. Two lines, the size of the third generation, are never sent, and there is no notice. This showed in 10 runs of 10, and in none of 5 with `create` alone.

The test varies the moments at which `ship` looks. Some lose two lines, and others store six lines twice.

**Cause.** Not traced. Probably the generation waits as a possible copy, and its `app.log.1` is then matched with a deleted `app.log.tmp` that is still open: see `deleted(source.info)` in `copiesOpenFile`, and `byReplacement`.

**Fix.** None has been tried.

**Test.** `TestGenerationsThatAreRenamedAndCopiedMayStartAlike` in `internal/write/ship`.
