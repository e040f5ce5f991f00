# `ship` garbles UTF-8 that is appended to a UTF-16 file

State: open

**Found by** an independent tester of the clients.

**How it shows.** One program starts a log in UTF-16, and another appends lines in UTF-8. Those are stored as one run of Chinese letters, joined to the lines around them, with no notice.

**Cause.** The byte-order mark names the encoding of the whole file, and nearly any two bytes are a letter in UTF-16.

**Why it stays.** No fix was built. Only a guess can tell such bytes from Chinese text, and a wrong one would garble a sound file. A cursor counts decoded bytes, so another reading would also make `ship` send such files again.

**Test.** `TestUTF8MayBeAppendedToAUTF16File` in `internal/write/ship` is expected to fail.
