# A killed `ship` cannot go on with a zstd, xz, bzip2 or tar stream that its disk had no room for

State: open

**Found by** the author of the fix for [long packed pipes](bug-killed-ship-loses-long-packed-pipe.md).

**How it shows.** Such a stream outgrows half of the free room on the state's disk, or nearly all of a quota, and `ship` says that it is no longer kept. If `ship` is then killed,
the lines that it had read and not yet put in its outbox are lost. After a kill or a stop, the rest of the pipe cannot be unpacked.

**Cause.** These decompressors cannot start in the middle, so the spool must hold the stream from its start.

**What failed.** Keeping the spool whatever its size [filled the disk](bug-ship-spool-jams-full-disk.md), and ended runs that nobody had killed.

**Left to try.** Restart at each zstd frame, xz or bzip2 block, and tar header. One long zstd frame would need a decoder that can save its state.

**Test.** `TestAStreamThatTheDiskCannotKeepGoesOnInTheNextRun` in `internal/write/ship`.
