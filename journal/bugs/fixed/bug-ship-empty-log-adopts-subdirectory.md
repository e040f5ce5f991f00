# `ship` adopts a subdirectory for a log that it once saw empty

State: fixed

**Found by** an independent tester of [the fix for an empty log's copy](bug-ship-loses-empty-logs-copy-in-olddir.md). No release had it.

**How it showed.** A run saw `error.log` empty. Another service then wrote `sub/error.log.DATE`, and the log got a line. That file and all later ones were sent as the log's, with exit 0. A backup there was stored twice.

**Cause.** A name and a time were enough to make a directory the log's own for good. They fit a backup or a stranger's file as well as a copy.

**Fix.** Only a file's identity or its text makes a directory a log's. A file that merely fits is named and left out, and the run exits 1.

**Cost.** A real copy is sent only once its directory is named. A backup or a stranger's file fails one run, each time that it is written between an empty log's two times.

**Test.** `TestALogThatWasSeenEmptyAdoptsNoDirectory` in `internal/write/ship`.
