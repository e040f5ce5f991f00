# An object in a line's message replaces the line's time

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** `2027-01-08 00:33:51,123 ERROR booking failed {"timestamp":"2027-01-05T08:00:00Z"}` was stored on 5 January, so a complete search of the last 30 minutes lacked it.
That took a line whose own time has no zone or no date, or stands in a later column. The member was also missing from the fields.

**Cause.** Only pairs after prose counted as details. Any object counted as the line's own record, behind a wrapper's prefix.

**Fix** (`text/payload.go`). An object that follows the line's own time, and a level or some words, is a payload, and its time is a field. It still serves if the two times agree but for a zone, and the object [is likely to be the line's own](bug-clock-head-loses-its-date.md).

**Cost.** A record that a wrapper with a level or words of its own stamps over 2 seconds late, takes the wrapper's time.

**Tests.** `TestWhatFollowsALinesTimeDoesNotMoveIt` and `TestAWrappedRecordStillGivesItsTime` in `internal/write/intake`, and `TestAPayloadsTimeIsAField` in `internal/write/ship/parse`.
