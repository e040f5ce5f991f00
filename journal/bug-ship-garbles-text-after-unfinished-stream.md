# A new writer's text after an unfinished packed stream adds garbled lines

State: open

**Found by** an independent tester of [the fix for a new writer's text](bug-ship-loses-next-writer-after-packed-stream.md).

**How it shows.** A supervisor keeps a pipe, and restarts `ship` and a writer that leaves its stream unfinished. All of the new writer's lines are stored, but so are some made of pieces of old lines: 91 in the tester's case, which was gzip.
Text that runs past the end of an unfinished file of a tar is partly stored twice.

**Cause.** The new bytes pass for more of the old stream before they fail, and what they unpack to is sent at once.

**Fixed for gzip of text.** The old stream ends where a run's first read is plain lines, or begins a compressed format, unless gzip has stored the present block uncompressed. The block's header says which.
Coded data looks like that about once in 100 million restarts. The tester's case is now exact. With gzip cut at any byte and seven kinds of next writer, 1 to 92 extra lines became 1: the torn last line.

**Cost.** The decoder reads a few bits ahead, so it leaves out the last symbol or two of a stream that was cut inside a block, as it always has at a pipe's end. The new writer's bytes used to supply those bits.
In the case above, one more line of the dead writer's unflushed block is therefore stored torn.

**Tried first.** The same rule without the block's header. It broke a sound stream that was resumed inside a stored block.

**What cannot be fixed.** A tar's file, and a block that is stored uncompressed, hold any bytes as they are. So the pipe has the same bytes in these two histories, up to the end of that file or block:

| the rest of the old | a new text |
| --- | --- |
| the writer stays, and sends the next lines of the archive's file | it dies, and a new writer sends those lines |

The first must be sent as it comes, since the file may be of any size. The second shows only when no header follows, by which time a line has been cut at the file's end.
This is [the change of writer that no reader can see](bug-ship-joins-writers-of-kept-pipe.md).

**No fix is left to try** for the other formats either. The decoders of zstd, xz and bzip2, and of gzip around other packing, do not say what kind of block they are in, and without that the rule loses sound streams.
UTF-16 after unfinished gzip has only two bytes of magic, which coded data spells too often.

**Tests.** `TestTextAfterAnUnfinishedStreamAddsNoLines`, `TestANewWriterMayFollowGzipThatIsCutAnywhere` and `TestGzipMayBeResumedAtAnyByteOfAStoredBlock` in `internal/write/ship`. `TestTextAfterAnUnfinishedArchiveAddsNoLines` shows the rest.
