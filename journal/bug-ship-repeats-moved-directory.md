# `ship` repeats the logs of a directory that is replaced by its copy, if the old one is kept

State: open

**Found by** an independent tester of `ship`.

**How it showed.** Under `--follow`, `cp -a logs new; mv logs logs.old; mv new logs` stores again every line that was sent. So does pointing a link at the copy, in single runs too. Nothing is lost. 0.1.0 repeats fewer lines.

**Cause.** A cursor passes to a copy only once its own file is deleted or truncated. The old files still exist, so the copies count as new.

**Tried, and undone.** A file that had taken an open file's name got a cursor past the text that both shared, if it had the old file's time of modification, or shared lines
with times of their own and was older than the renaming. An independent tester showed two losses:

- A new release whose banner has a fixed date passed for a copy, and its first lines were skipped in silence. Times in lines prove nothing.
- The old file's cursor was marked as ended, to keep it from the copy's generations. Its last lines were then lost if it was compressed.

These two leave the same files, so `ship` sends the text and says that it may be repeating:

| new lines | a repeat |
| --- | --- |
| `mkdir new; job > new/app.log; mv logs old; mv new logs` | `cp -r logs new; mv logs old; mv new logs` |

**Left to try.** Trust only a time of modification that was kept to the nanosecond, as by `cp -a`, and tell the two files' heirs apart by their directories.

**Test.** `TestADirectoryThatIsReplacedByItsCopyMayBeKept` in `internal/write/ship`. `TestANewReleasesBannerIsNoCopy` and `TestTheLogOfADirectoryThatWasCopiedMayBeCompressed` guard against the two losses.
