# A rule misses a field that lies far into a line of over 8 MiB

State: fixed

**Found by** a review of [the fix for the fields of its start](bug-rules-miss-pieces-by-other-fields.md).

**How it shows.** `path:=/healthz` takes no piece of a shipped record that has `path` after its first 64 KiB, and its negation takes them all. A word that lies there takes only the pieces that have it.

**Cause.** `ship` and the syslog port hold one piece at a time, and pass it on before the line's end has been read, or even written.

**It was a loss.** A drop for `-audit:=yes`, or for the absence of a word, took pieces of a line that had it further on. A mask with a `match` was skipped.

**Fix.** [Rules fail safe](../../ingest/rules-fail-safe.md): a piece is dropped only if what is in sight proves a match, and masked unless that rules one out. A mask for `db\.pin=\S+` also takes a `pin` whose object opened in an earlier piece.

**A second loss.** A piece that began with `{"level":"debug"}`, inside an array, was read as a record of its own, and dropped by `level:debug`. A field that is read from the start of a later piece now proves nothing.

**What remains.** A drop for a far field keeps the line, and a route misses it. The first piece is passed on before the line's end is written, so a pipe or a connection allows no better.

**Test.** `TestNoPieceIsDroppedOrLeftUnmaskedForWhatAnotherHas`, `TestTheStartOfALaterPieceDoesNotPassForItsLines` and `TestADottedNameIsMaskedInAPieceThatLacksItsObjectsKey` in `internal/write/intake`.
