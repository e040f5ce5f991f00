# `ship` does not read a directory that came and went before it looked

State: undecidable

**Found by** random runs of logrotate, while [rotation in a renamed directory](../fixed/bug-ship-loses-rotation-in-renamed-directory.md) was being fixed.

**How it shows.** A log's directory is replaced twice before `ship` looks, and the one in between is not read. There was no notice.

**Why no fix is possible.** These histories leave the same files, and no pattern names `b`. In the second it is another program's directory, and `ship` must not send files that nobody asked for.

| lines that were asked for | lines that were not |
| --- | --- |
| `mv logs a; mkdir logs; job > logs/app.log; mv logs b; mkdir logs` | `mv logs a; mkdir b; job > b/app.log; mkdir logs` |

A glob that names the renamed directories too, such as `logs*/app.log`, has all of them sent.

An unseen file that says the same as its successor was listed here too. That was a choice, and [is fixed](../fixed/bug-ship-skips-banners-in-renamed-directory.md).

**Safe behaviour.** `ship` reports each directory that it finds replaced, and that one in between is not read.

**Test.** `TestADirectoryThatMayHaveComeAndGoneUnseenIsReported` in `internal/write/ship`.
