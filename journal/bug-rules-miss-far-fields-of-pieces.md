# A rule misses a field that lies far into a line of over 8 MiB

State: open

**Found by** a review of [the fix for the fields of its start](bug-rules-miss-pieces-by-other-fields.md).

**How it shows.** `path:=/healthz` takes no piece of a shipped record that has `path` after its first 64 KiB, and its negation takes them all. A word that lies there takes only the pieces that have it.

**Cause.** `ship` and the syslog port hold one piece at a time, and pass it on before the line's end has been read, or even written.

**What was done.** A mask that names a field, as `password=\S+` does, [now finds that member in any piece](bug-mask-misses-member-of-long-line.md). A `match` still does not.

**Left to try.** Have `ship` read a file's line twice, first for its short fields. A pipe or a connection would need the line on disk.

**Test.** `TestARuleSeesAFieldFarIntoALine` in `internal/write/intake`.
