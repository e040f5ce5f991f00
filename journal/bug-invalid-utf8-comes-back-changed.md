# Invalid UTF-8 in a message comes back changed

State: open

**Found by** a review of the documents.

**How it showed.** Two messages that differ only in an invalid byte come back equal, with U+FFFD in its place. The bytes are stored as sent, and a
query can name them.

**Cause.** JSON cannot carry such bytes. An answer spells them in `quoted` for fields of up to 8,000 bytes, and not for the message.

**What a fix needs.** `quoted` must cover messages and long values too. That has not been tried.

**Test.** `TestMessagesThatDifferInInvalidBytesComeBackDifferent` in `cmd/shardlight`.
