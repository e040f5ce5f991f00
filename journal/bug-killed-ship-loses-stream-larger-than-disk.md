# A killed `ship` cannot go on with a zstd, xz, bzip2 or tar stream that its disk had no room for

State: open

**Found by** the author of the fix for [long packed pipes](bug-killed-ship-loses-long-packed-pipe.md).

**How it shows.** Such a stream outgrows half of the free room on the state's disk, or nearly all of a quota, and `ship` says that it is no longer kept. If `ship` is then killed,
the lines that it had read and not yet put in its outbox are lost. After a kill or a stop, the rest of the pipe cannot be unpacked: the next run stores its packed bytes as lines, with a notice that they are not UTF-8.

**Cause.** These decompressors cannot start in the middle, so the spool must hold the stream from its start.

**What failed.** Keeping the spool whatever its size [filled the disk](bug-ship-spool-jams-full-disk.md), and ended runs that nobody had killed.

**No whole fix is possible.** The rest of a zstd or xz stream refers to its earlier text, as far back as its window: 8 MiB for plain `xz`, 64 MiB for `xz -9`, 128 MiB for `zstd --long`.
Two streams can differ only in that earlier text and go on with the same bytes. If the disk has no room for the window, the next run sees the same in both, and owes different lines.
To stop reading when the disk is full is the failure above: the pipe's writer would block for good.

**What would narrow it, and was not built.** With room for the window, a decoder could save its state. Those in use cannot, and `zstd` writes one frame, so restarts between frames would not help its streams.
Restarts at bzip2's blocks and inside an uncompressed tar are possible. Each is a new kind of restart in the state, for a case that takes a nearly full disk, an ignored notice and a stop.

**Test.** `TestAStreamThatTheDiskCannotKeepGoesOnInTheNextRun` in `internal/write/ship` shows the stop.
