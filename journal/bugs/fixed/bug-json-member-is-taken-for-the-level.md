# Behind a time, a JSON member's name was taken for the level

State: fixed

**Found by** an independent test, with JSON records in a syslog file. Earlier releases had the bug too.

**How it showed.** `TIME host app: {"level":"info","msg":"retried","error":"timeout"}` was stored as `error`, and an error with `"debug":false` as `debug`. So was any record behind a time, as `kubectl logs --timestamps` prints it. `msg="no ERROR seen" level=info` became `ERROR`.

**Cause.** The search for a level after the time ran on into the record. There `,"error"` looks like a column of a CSV file, and a level in the head beats the record's own.

**Fix.** A member's name is no level. A word inside the record is provisional, so the record's own level replaces it.
Ending the search at the record was rejected, because `TIME {"logType":"ERROR"}` and records that are cut short would have lost their level.

**Test.** `TestARecordsLevelOutranksAWordInsideIt` in `internal/write/intake/normal`.
