# `ship` takes `**` for `*`

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `logs/**/*.log` sent only the logs that were exactly one directory down, and exited 0.

**Cause.** `filepath.Glob` has no `**`.

**Fix.** `**` stands for any number of directories. Links are followed after the real directories, and each directory is entered once, so a loop ends. Ship's own state is left out.

`doublestar` was considered, and not tried. The walk has to go on past errors and report each, and to follow links without looping, and with one that does, little is left for a library.

**Cost.** Following 100 logs among 5,110 directories took 10.7% of a core with `**`, and 7.4% with `*/*/*`, which had taken 8.5% (one run of 12 s each, on a busy machine). Scans are at least five times their own length apart.

**Tests.** `TestAGlobNamesWhatItMatches` and `TestLogsAtAnyDepthAreFollowedThroughLinksAndRotation` in `internal/write/ship`.
