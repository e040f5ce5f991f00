# Invalid UTF-8 in a long message comes back changed

State: open

**Found by** a review of the documents.

**How it showed.** Two messages that differ only in an invalid byte came back equal, with U+FFFD in its place. The bytes are stored as sent, and a
query can name them.

**Cause.** JSON cannot carry such bytes. An answer spelled them in `quoted` for fields of up to 8,000 bytes, and not for the message.

**What was done.** `quoted` has the message too, and an export that is sent back gets its bytes again.

**What a fix needs.** A message or a value of over 8,000 bytes still has no exact spelling. That takes up to five times its size, so a line of 1 MiB would
have to be paid for in the searches' memory and in the client's longest record.

**Test.** `TestLongMessagesThatDifferInInvalidBytesComeBackDifferent` in `cmd/shardlight` is expected to fail. `TestMessagesThatDifferInInvalidBytesComeBackDifferent` passes.
