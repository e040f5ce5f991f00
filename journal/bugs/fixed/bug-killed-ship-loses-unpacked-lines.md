# A killed `ship` loses lines that it has unpacked from a large pipe

State: fixed

**Found by** a review of what earlier fixes left open.

**How it showed.** Beyond a compressed pipe's first 256 MiB, or on a small disk, a kill lost up to a second of lines.

**Cause.** The packed spool was given up, and nothing took its place.

**Fix.** The unpacked text is spooled from then on, and shrinks with each commit. The packed bytes stay until all text before that is in the outbox.

**Cost.** Such text is written to the page cache once more, and takes up to 4 MiB of the disk.

**Test.** `TestAKillLosesNoUnpackedLineOfAStreamThatIsTooLargeToKeep` in `internal/write/ship`.

**What remains.** The last read may still be in the decompressor. It is [lost with the rest of the stream](../undecidable/bug-killed-ship-loses-stream-larger-than-disk.md), and reported.

**What went wrong.** At first the next read deleted the packed bytes, so a pipe that fell silent kept them, and a test failed now and then. The commit now does.
