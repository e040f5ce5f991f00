# `ship` loses generations of a compressed log that rotates during the upgrade from 0.1.0

State: fixed

**Found by** an independent tester of `ship`.

**How it shows.** Release 0.1.0 ships `app.log.gz`, a log that is written compressed. logrotate rotates it twice, with `create` or `copytruncate`, before the new `ship` first runs on that state. The middle generation is never sent. There is no notice, and `ship` exits 0. This showed in 6 runs of 6, and in 2 of 171 random histories with an upgrade. With a state that the new `ship` made, nothing is lost.

**Cause.** `state.upgrade` made no watch for a compressed path. So `noteArchive` took today's file for its first sight of the log, and earlier generations counted as never asked for.

**Fix.** Every cursor's path gets a watch, from when the state was saved. That of an archive records the file's time of modification if it is before the save, and otherwise one that the file cannot have.
So an archive that has changed since 0.1.0 last ran counts as a log that is written compressed, and one that has not has no generations.

**Test.** `TestVersion1StateFindsTheGenerationsOfACompressedLog` in `internal/write/ship`.
