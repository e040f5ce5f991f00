# A pushed line with an empty `time`, and then another, reads back changed

State: fixed

**Found by** an independent test of LogQL, in 1 of 4,000 random lines.

**How it showed.** `{"time":"","message":"x","time":"12ms"}` came back with `12ms` in both places.

**Cause.** The skeleton has one slot for a time, which counted as free while its value was empty.

**Fix.** It is taken by any value. Such a line is kept whole.

**Cost.** None.

**Test.** `FuzzKeepingTheTextChangesNothingElse` in `internal/write/intake/loki`.
