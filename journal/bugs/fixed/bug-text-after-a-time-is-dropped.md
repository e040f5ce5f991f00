# Text after a time is stored nowhere

State: fixed

**Found by** an independent test of parsing.

**How it showed.** Nothing found `88-4100` in `"date":"2027-01-09T09:00:00Z (moved for order 88-4100)"`.

**Cause.** Whatever followed an offset was skipped as a zone's name, and the field was then used up.

**Fix.** The time is read as before. The field stays, unless the rest is only shaped like a zone's name or Go's monotonic clock.

**Cost.** A zone in an unusual spelling leaves a field too.

**Test.** `TestTextAfterATimeIsKept` in `internal/write/intake/normal`.
