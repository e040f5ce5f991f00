# `ship --follow` says nothing of an archive that was cut short

State: fixed

**Found by** an independent test of `ship`.

**How it showed.** Half of a gzip file was sent, with no notice, and a stop exited 0.

**Cause.** Three places took any followed archive that ended too soon for one that was being written. A stopped `--follow` also ignored unreadable files and unsent lines.

**Fix.** `cutshort.go` judges all such files, and reports one that has come to rest. `owed` decides the exit status in both modes.

**Cost.** A service that is stopped with a backlog, or beside an unreadable file, exits 1.

**Test.** `TestAFollowedArchiveThatWasCutShortIsOwedUntilItIsWhole` in `internal/write/ship`.
