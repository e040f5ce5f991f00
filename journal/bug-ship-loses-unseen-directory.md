# `ship` loses some files that it never saw, if their directory is renamed

State: cannot be fixed

**Found by** random runs of logrotate, while [rotation in a renamed directory](bug-ship-loses-rotation-in-renamed-directory.md) was being fixed.

**How it shows.** A log's directory is replaced twice before `ship` looks, and the one in between is not read. There is no notice.
Or a file that `ship` never saw leaves with its directory, and all of its text starts the like file of the new directory. It is skipped as a copy, with a notice.

**Why no fix is possible.** Each row's histories leave the same files, and no pattern names `b` or `old`. The second must send nothing from there.

| lines that were asked for | lines that were not, or that are sent from `logs` |
| --- | --- |
| `mv logs a; mkdir logs; job > logs/app.log; mv logs b; mkdir logs` | `mv logs a; mkdir b; job > b/app.log; mkdir logs` |
| after an unseen rotation, `mv logs old; mkdir logs; job > logs/app.log` with the same lines | after one, `mv logs old; mkdir logs; cp old/app.log logs` |

In the second row either could be chosen. `ship` skips the text, since to send it would repeat the unseen files of every directory that is copied without its times.
A glob that names the renamed directories too, such as `logs*/app.log`, has all of them sent.

**Tests.** `TestADirectoryMayComeAndGoUnseen` and `TestAnUnseenLogMaySayTheSameAsItsSuccessorInANewDirectory` in `internal/write/ship`.
