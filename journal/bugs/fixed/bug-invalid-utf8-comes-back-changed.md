# Invalid UTF-8 in a long message comes back changed

State: fixed

**Found by** a review of the documents.

**How it showed.** Two messages that differ only in an invalid byte came back equal, with U+FFFD in its place. The bytes are stored as sent, and a
query can name them.

**Cause.** JSON cannot carry such bytes. An answer spelled them in `quoted` for fields of up to 8,000 bytes, and not for the message.

**Fix.** `quoted` has the message too, and values of any length, in lines, buckets and rows. An export that is sent back gets its bytes again.

The limit was thought to protect memory. But a line of many short values could already take eleven times its size, so the largest stored line is no larger now. Stages can triple a line, which
would not fit in a frame, so one line has at most 2 MiB quoted.

**What it missed.** [A field's name](bug-invalid-utf8-in-a-name.md).

**Cost.** A long value that is not UTF-8 is sent twice.

**Test.** `TestLongMessagesThatDifferInInvalidBytesComeBackDifferent` in `cmd/shardlight`, and `TestTheLargestLinesHaveExactBytesAndFitInAFrame` in `internal/read/serve`.
