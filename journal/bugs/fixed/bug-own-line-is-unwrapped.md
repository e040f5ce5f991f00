# A record's own `line` is taken for logcli's wrapping

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** `{"timestamp":…,"event":"booking failed","line":"Maersk"}` was stored with the message `Maersk` and no field `line`. So was one with `"line":42` and `labels`.

**Cause.** The record's other members were not looked at.

**Fix.** A record with other members, beside those that `ship` adds unasked, is unwrapped only if it has `labels` and its `line` is no number. Its time is chosen as before, so keyed requests keep their batch IDs.

**What failed.** An independent tester showed that the first fix cut a `line` of over 1 MiB into other parts, so a keyed request that was retried across the upgrade was stored twice. A keyed record of over half that size is therefore unwrapped as before.

**Cost.** What `logcli --no-labels` writes keeps its text in the field `line`, if it is shipped with a `--field`.

**Tests.** `TestARecordMayHaveALineOfItsOwn` in `internal/write/intake/normal`.
