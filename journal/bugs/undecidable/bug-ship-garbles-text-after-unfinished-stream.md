# A new writer's text after an unfinished packed stream adds garbled lines

State: undecidable

**Found by** an independent tester of [the fix for a new writer's text](../fixed/bug-ship-loses-next-writer-after-packed-stream.md).

**How it shows.** A supervisor keeps a pipe, and restarts `ship` and a writer that leaves its stream unfinished. All of the new writer's lines are stored, but so are some made of pieces of old lines: 91 in the tester's case, which was gzip.
Text that runs past the end of an unfinished file of a tar is partly stored twice.

**Cause.** The new bytes pass for more of the old stream before they fail, and what they unpack to is sent at once.

**What failed.** The old stream was ended where a run's first read looked like a new text, unless gzip had stored the present block uncompressed. That took 1 to 92 extra lines down to the torn last one, but only for gzip:
the other decoders do not say what kind of block they are in, and without that the rule broke sound streams.

**Why it cannot be decided.** A tar's file, and a block that is stored uncompressed, hold any bytes as they are. So the pipe has the same bytes in these two histories, up to the end of that file or block:

| the rest of the old | a new text |
| --- | --- |
| the writer stays, and sends the next lines of the archive's file | it dies, and a new writer sends those lines |

**Safe behaviour.** No run continues another's packed stream, [unless it is compressed and has the same writers](../fixed/bug-ship-refuses-same-writers-gzip.md). It sends what the spool unpacks to, and marks the last line if that is cut. It then looks into the pipe without reading it.
It goes on if a packed format begins there, or plain lines do and the old stream was no unfinished tar. Otherwise it exits 1, and so does every later run on that pipe.

**Tests.** `TestAPackedPipeThatIsCutAtAnyByteAddsNoLines` and `TestEveryRunRefusesTheRestOfAPackedPipeAndLeavesItThere` in `internal/write/ship`.
