# `ship` cannot tell whether a log that left no copy had unread lines

State: undecidable

**How it shows.** A log is truncated, deleted while it is not open, or [rotated out of sight](../fixed/bug-ship-and-olddir.md). Whatever was written after the last read has left no trace.

| lines are lost | none are |
| --- | --- |
| `echo a >> app.log; : > app.log` | `: > app.log` |
| `echo a >> app.log; rm app.log` | `rm app.log` |

**Safe behaviour.** `ship` says from which byte lines may be lost, and exits 1. Two cases exit 0, since ordinary runs from cron would otherwise fail every day:

- A generation, or a log that had rested for 10 minutes, was read to its end and vanishes with nothing in its place. That is how daily files and finished jobs are cleaned up. It gets the notice.
- A log was empty, and is empty again. Under `copytruncate` an idle log looks like that after each rotation, so there is no notice. With `rotate 0` as well, and no `--follow`, whole generations can be lost so.

**Tests.** `TestARunFailsOnceIfItsLogWasRotatedOutOfSight` and `TestAFileThatVanishesFailsARunUnlessItWasFinished` in `internal/write/ship`.
