# A duration named `timeSeconds` is rewritten

State: fixed

**Found by** an independent tester of the connectors, before the fault was released.

**How it showed.** `"timeSeconds":12.3456789` in a record with no time was removed, and stored as `timestamp=12.3456789.000000000`.

**Cause.** Nine or ten digits and dots passed for whole seconds, and the fields were removed before the result was read.

**Fix.** They must be digits, and must read as a time, before anything is removed.

**Cost.** None.

**Test.** `TestWhichTimeServes` in `internal/write/intake/normal`.
