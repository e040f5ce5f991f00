# A line loses its only date, if the object that has it has no message or level

State: fixed

**Found by** an independent tester of the parser, in an unreleased fix for [payloads](bug-payload-gives-the-time.md).

**How it showed.** `22:25:14.123 [main] INFO c.a.Access - {"timestamp":"2027-01-06T22:25:14.123Z","status":200}` was stored at the time of sending.
Behind a date and a local clock, the object's zone was passed over too.

**Cause.** Such an object counted as a payload before the two times were compared.

**Fix.** After a clock with no date, any object serves whose time agrees with it but for a zone. After a date, one that repeats the date and the clock serves too.

**Cost.** After a clock with no date, a payload's time [still serves](../undecidable/bug-round-payload-date-moves-a-line.md) if it lies within 2 seconds of a whole number of quarter hours from that clock. Nothing tells it from the line's own.

**Test.** `TestAWrappedRecordStillGivesItsTime` in `internal/write/intake`.
