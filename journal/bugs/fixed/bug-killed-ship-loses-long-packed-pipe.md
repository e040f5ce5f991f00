# `kill -9` of `ship` loses lines of a long compressed or UTF-16 pipe

State: fixed

**Found by** the author of [the spool](bug-killed-ship-loses-piped-lines.md).

**How it showed.** More than `--outbox-mib` of gzip or UTF-16 was piped into `ship`, which was killed. The lines that it had read and not yet put in its outbox were never sent.
With `--outbox-mib 1` and 15,000 lines, four runs stored 2,258, 12,832, 13,534 and 13,614. SIGTERM inside such a stream, of any length, left the rest of the pipe unreadable for the next run.

**Cause.** The spool kept such a stream from its start, and was dropped once it passed `--outbox-mib`. A stop ended the text, and deleted the spool.

**Fix.** Every 256 KiB, the state records a place from which the stream can be read again: the end of a gzip block with its window and checksum, or a whole character with the byte-order mark.
The spool is trimmed to there, so a stream that never ends needs a few MiB. zstd, xz, bzip2, tar and layers of packing have no such places, and their spool is kept whole whatever `--outbox-mib` says. A stop leaves a packed stream's spool for the next run.

**What remains.** [A spool that is kept whole is given up before it fills the disk](../undecidable/bug-killed-ship-loses-stream-larger-than-disk.md).

**Cost.** Such a spool can take up to half of the disk's free room until its stream ends. While gzip is piped, the state is 44 KB larger. After a stop, a packed stream's unfinished line waits for the next run.
A million JSON lines of gzip through `cat`, on a 32-core AMD EPYC, took 1.33, 1.30 and 1.23 s before, and 1.36, 1.36 and 1.19 s after.

**Test.** `TestAKilledShipLosesNoLineOfALongPackedPipe` in `cmd/shardlight`. `TestEveryRestartGivesTheRestOfTheText`, `TestAStoppedRunsPackedStreamGoesOnInTheNext` and `TestASpoolDoesNotGrowWithItsStream` in `internal/write/ship`.
