# `ship` loses generations of a compressed log that rotates during the upgrade from 0.1.0

State: open

**Found by** an independent tester of `ship`.

**How it shows.** Release 0.1.0 ships `app.log.gz`, a log that is written compressed. logrotate rotates it twice, with `create` or `copytruncate`, before the new `ship` first runs on that state. The middle generation is never sent. There is no notice, and `ship` exits 0. This showed in 6 runs of 6, and in 2 of 171 random histories with an upgrade. With a state that the new `ship` made, nothing is lost.

**Likely cause,** from reading the code. `state.upgrade` makes no watch for a compressed path. So `noteArchive` in `archives.go` takes today's file for its first sight of the log (`w.Modified == 0`), and earlier generations count as never asked for.

**A drafted fix, untested** against the package's tests and not applied. In `upgrade.go`, give every cursor's path a watch, with `Since` the time at which the state was saved. If `isArchive(c.Path)`, set two more fields:

- `Log` is the path with its links resolved. If that fails, it is the path's base name in the directory of `c.Log`.
- `Modified` is the file's time of modification, if that is before the save. Otherwise it is one nanosecond before the save, which a file that has changed since cannot have.

**Test.** `TestVersion1StateFindsTheGenerationsOfACompressedLog` in `internal/write/ship`.
