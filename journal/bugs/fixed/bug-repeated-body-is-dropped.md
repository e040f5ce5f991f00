# A wrapped record with its `body` or `line` twice loses the second

State: fixed

**Found by** an independent tester of the connectors, as a lead, before the fault was released.

**How it showed.** An OpenTelemetry or logcli record whose text member was repeated was acknowledged with only the first value.

**Cause.** Unwrapping read the first field of the name, and removed them all.

**Fix.** It removes only the one that it uses.

**Cost.** None.

**Test.** `TestWrappedRecords` in `internal/write/intake/normal`.
