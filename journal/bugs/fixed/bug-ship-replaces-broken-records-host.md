# `ship` replaces the host of a JSON line that has a trailing comma

State: fixed

**Found by** an independent test of `ship`.

**How it showed.** `{"host":"web-1",}` was stored with the host of `ship`.

**Cause.** A broken record is read as plain text, in which `host` is taken for the other end of a connection.

**Fix.** That holds only for an object that follows prose.

**Cost.** None.

**Test.** `TestABrokenRecordKeepsItsOwnHost` in `internal/write/ship/parse`.
