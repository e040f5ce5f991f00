# A pair in a sentence replaces a field that `ship` adds

State: fixed

**Found by** a test of the real programs.

**How it showed.** With `--field service=payments`, `ERROR call failed service=ledger` lost that field, and so escaped a route and a mask.

**Cause.** Pairs and objects inside plain text counted as fields that the line already had.

**Fix.** An added field other than `level` yields only to a record's own, or to a prefix such as a syslog host.

**Test.** `TestAnAddedFieldYieldsOnlyToARecordsOwn` in `internal/write/ship/parse`.
