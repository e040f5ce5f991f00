# `ship` repeats the logs of a directory that is replaced by its copy, if the old one is kept

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Under `--follow`, `cp -a logs new; mv logs logs.old; mv new logs` stores again every line that was sent. So does pointing a link at the copy, in single runs too. Nothing is lost. 0.1.0 repeats fewer lines.

**Cause.** A cursor passes to a copy only once its own file is deleted or truncated. The old files still exist, so the copies count as new.

**Fix.** A file that has taken an open file's name gets a cursor of its own, past the text that both share. It must have the old file's time of modification, or else share lines
that carry their own times and be older than the renaming of its directory or link. It waits until the old file has been read, and the old file keeps its cursor.

**Cost.** With neither sign, these two leave the same files, so `ship` sends the text and says that it may be repeating:

| new lines | a repeat |
| --- | --- |
| `mkdir new; job > new/app.log; mv logs old; mv new logs` | `cp -r logs new; mv logs old; mv new logs` |

So it does if both files have grown apart since the copy, and [share few lines](bug-ship-repeats-directory-with-few-times.md), as two runs with one banner would.

**Test.** `TestADirectoryThatIsReplacedByItsCopyMayBeKept` and `TestRandomHistoriesOfCopies` in `internal/write/ship`. The first lets the file system's clock move between the copy and the renaming, [without which lines still repeat](bug-ship-repeats-directory-swapped-at-once.md).
