# `ship` repeats a copy that has no rotation's name

State: fixed

**Found by** a test of the real programs.

**How it showed.** `cp a.log incident.log`, under a glob that names both, stored every line twice.

**Cause.** Names decided whether texts were compared at all.

**Fix.** A new file of any name skips what a checksum shows to be sent, if that has eight lines or more, with unique times from before the file's birth.

**What is left.** A source that is truncated or gone is still reported as a possible loss. Such a copy may be older than the source's last lines, so it does not end the search for them.

**Test.** `TestACopyWithUniqueTimesMayHaveAnyName` in `internal/write/ship`.
