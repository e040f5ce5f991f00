# `ship worker` still sends `worker-2` after a rotation

State: fixed

**Found by** an independent test, with random histories of real logrotate: each mode, with and without `--follow`, and with kills. Of about 300 that had a second log, 34 sent its lines. The previous release, which ran in a quarter of the histories, accounts for some of those.

**How it showed.** `worker-2` was stored as `worker`, with no notice.

**Causes.**

1. Under `dateext`, `worker-20270105` and `worker-2` both have the shape `worker-#`. So the log seemed to be rotated to such names. And `worker-8081-20270105` did not count as an instance's name.
2. With no evidence, the file was sent: if the log had been empty or missing, or its `olddir` was not yet known.
3. If only a banner had been sent, the other log's copy had the same text, and took the cursor first. If the real generation was in an `olddir`, that was then never sought, and its unread lines were lost in silence.

**Fix.** A date is no instance's number. An instance's name claims a cursor after the usual names, and after the search for an `olddir`. With no evidence the file is skipped, and the run exits 1, unless the rest of that scan shows how the log is rotated. Such a file is remembered by its inode and not by its name, since the next one may be a real generation. None of 900 further histories sent another log's line.

**What failed.** The first version refused every `NAME-1` of a log that had been empty. In 400 histories that rotate by hand, 40 then left real generations unsent, with a notice. So `app.log-1` and `worker-202701` are sent as before: programs put no number after an extension, and six such digits are a month.

**Cost.** A log with no extension that is rotated to `worker-1`, and of which `ship` has seen no text before that rotation, needs the generation to be named. The files are just those of a second instance.

**Left.** If only a banner was sent, and the log is then deleted with no copy, another instance with that banner passes for its copy. The files are those of a rotation to `worker-2`.

**Tests.** `TestADateInAGenerationsNameIsNoInstancesNumber` and those after it, in `internal/write/ship/strangers_test.go`.
