# klog lines that `ship` sends have no level

State: fixed

**Found by** an independent tester of the parser.

**How it showed.** After `ship` sent `E0107 09:00:01.123456 1 reflector.go:147] failed`, `level:error` was complete and empty. 0.1.0 found it. Behind another time, as in a CRI log sent raw, it had no level by any route.

**Cause.** The letter counted only at the line's first byte, and only if its time could be placed. That time has no year, and a keyed request with no `sent_at` has no clock to supply one.

**Fix.** The letter counts wherever a level may stand, if the shape of klog's time follows it.

**Cost.** Lines that are stored already keep their fields.

**Test.** `TestKlogHasALevelByItsShape` in `internal/write/intake/normal`.
