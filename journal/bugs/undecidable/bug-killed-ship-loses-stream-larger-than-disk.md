# A killed `ship` cannot go on with a zstd, xz, bzip2 or tar stream that its disk had no room for

State: undecidable

**Found by** the author of the fix for [long packed pipes](../fixed/bug-killed-ship-loses-long-packed-pipe.md).

**How it shows.** Such a stream outgrows half of the free room on the state's disk, or nearly all of a quota, and `ship` says that it is no longer kept. If `ship` is then killed,
the read that it was unpacking is lost, though [no line that it had unpacked](../fixed/bug-killed-ship-loses-unpacked-lines.md). After a kill or a stop, the rest of the pipe cannot be unpacked.

**Cause.** These decompressors cannot start in the middle, so the spool must hold the stream from its start.

**What failed.** Keeping the spool whatever its size [filled the disk](../fixed/bug-ship-spool-jams-full-disk.md), and ended runs that nobody had killed.

**No whole fix is possible.** The rest of a zstd or xz stream refers to its earlier text, as far back as its window: 8 MiB for plain `xz`, 64 MiB for `xz -9`, 128 MiB for `zstd --long`.
Two streams can differ only in that earlier text and go on with the same bytes. If the disk has no room for the window, the next run sees the same in both, and owes different lines.
To stop reading when the disk is full is the failure above: the pipe's writer would block for good, since a spool that is kept whole never shrinks. To end the run there would lose the rest for certain.

**Safe behaviour.** A spool that is given up keeps its first 512 bytes. The next run on that pipe sees that it is packed, says that it cannot be resumed, and exits 1. No packed bytes are stored as lines.
A stop loses nothing that was read. A kill loses what was not yet unpacked, and the writer must start again in any case.
The spool is marked when it is given up, for want of room or at 256 MiB, so the next run reports that loss and exits 1, whatever it reads.

**Test.** `TestTheRestOfAStoppedRunsPackedPipeIsRefused` and `TestAKillBeyondTheBoundOfAPackedSpoolIsReported` in `internal/write/ship`.
