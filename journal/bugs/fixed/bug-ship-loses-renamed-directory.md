# `ship` loses what a program writes to its log in a renamed directory

State: fixed

**Found by** an independent tester of `ship`.

**How it shows.** A log's directory is replaced by a copy and the old one is kept: `cp -a logs new; mv logs old; mv new logs`. The program goes on writing to its open file, now `old/app.log`. If `ship` is stopped at the move, or restarts after it, the later lines of that file are never sent. If it was stopped at the move, it gives no notice and exits 0. This showed in 6 runs of 6. A `ship` that runs throughout loses nothing.

**Cause.** `list` in `scan.go` looked only in the directories of the cursors' paths, so nothing found the renamed one.

**Fix.** If a cursor's file is not in its directory, and that still exists, `findMoved` looks whether that directory, or a parent, has another name in the same place. Its first version searched far more widely, and [stalled](bug-ship-stalls-after-deleted-logs.md).
The cursor records where the file was found, so later runs go straight there, and also find it compressed. An open file is located in the same way.

**Cost.** While `ship` was stopped, the copy used to take over the missing file's cursor. It now needs [its own evidence](bug-ship-repeats-moved-directory.md), and is sent whole without that, with a notice.
Lines with no times lose that evidence if the log is rotated before `ship` sees the copy.
A directory that moves under another parent needs [a wider search](bug-ship-loses-directory-under-another-parent.md).

**Tests.** `TestARenamedDirectorysLogIsFinishedAfterARestart` and `TestARenamedDirectorysLogIsFoundUnderAnyParentAndName` in `internal/write/ship`.
