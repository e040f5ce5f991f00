# A message that is a list of numbers is stored as letters

State: fixed

**Found by** an independent tester of the connectors, before the fault was released.

**How it showed.** The message `"[72, 85, 90, 66, 78]"` was acknowledged, and stored as `HUZBN`.

**Cause.** The rule for journald's arrays of bytes was applied to any message of five printable numbers. A record's listing keeps no types, so it also took strings for arrays, in journald's own records too.

**Fix.** Only journald's records, and its name `MESSAGE`, are decoded, and only where the decoder saw a real array.

**What failed.** The first fix looked for the value in quotes in the JSON text. A tester of that fix showed that OTLP has no such text, so all its strings passed for arrays, and that an escape hid a string too.

**Cost.** None.

**Test.** `TestWrappedRecords` and its neighbours in `internal/write/intake/normal/rules_test.go`.
