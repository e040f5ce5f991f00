# A new writer's text after an unfinished packed stream adds garbled lines

State: open

**Found by** an independent tester of [the fix for a new writer's text](bug-ship-loses-next-writer-after-packed-stream.md).

**How it shows.** A supervisor keeps a pipe, and restarts `ship` and a writer that leaves its gzip unfinished. The new writer sends plain text. All of its lines are stored, but so are some made of pieces of old lines: 91 in the tester's case.
By the code, text that runs past the end of an unfinished file of a tar is partly stored twice.

**Cause.** The new bytes pass for more of the old stream before they fail, and what they unpack to is sent at once.

**Tried.** Ending the old stream if the run's first read is plain lines, as for UTF-16. That mended this case, but broke a sound stream that was resumed inside a block which gzip had stored uncompressed.

**Left to try.** Hold back the text of a first read that looks plain until the stream fails or a checksum fits.

**Test.** `TestTextAfterAnUnfinishedStreamAddsNoLines` in `internal/write/ship`.
