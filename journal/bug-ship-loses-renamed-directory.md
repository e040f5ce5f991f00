# `ship` loses what a program writes to its log in a renamed directory

State: open

**Found by** an independent tester of `ship`.

**How it shows.** A log's directory is replaced by a copy and the old one is kept: `cp -a logs new; mv logs old; mv new logs`. The program goes on writing to its open file, now `old/app.log`. If `ship` is stopped at the move, or restarts after it, the later lines of that file are never sent. If it was stopped at the move, it gives no notice and exits 0. This showed in 6 runs of 6. A `ship` that runs throughout loses nothing.

**Cause.** `list` in `scan.go` looks only in the directories of the cursors' paths, so nothing finds the renamed one.

**Fix.** None has been tried. `list` could look for the cursor's file among the directory's siblings.

**Test.** `TestARenamedDirectorysLogIsFinishedAfterARestart` in `internal/write/ship`.
