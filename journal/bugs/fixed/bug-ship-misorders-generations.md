# `ship` sends `app.log.9` before `app.log.10`

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Lines with equal timestamps came back out of order after 12 rotations within one tick of the clock.

**Cause.** Names were compared as text.

**Fix.** Their numbers are compared.

**Cost.** None.

**Test.** `TestGenerationsWithEqualTimesAreOrderedByNumber` in `internal/write/ship`.
