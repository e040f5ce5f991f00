# A time in `BRT`, `ICT` and some other zones was stored hours off

State: fixed

**Found by** an independent test of how lines are read.

**How it showed.** A live line with `"time":"2027-01-09 17:40:14 BRT"`, or Java's `Sat Jan 09 17:40:14 BRT 2027`, was read in the request's `zone`, or else as UTC. So the last 30 minutes lacked it.

**Cause.** These names were in neither `zoneMinutes` nor the `meanings` that [the time of sending settles](../undecidable/bug-ambiguous-zone-is-utc.md).

**What failed.** Reading them after any clock [moved ordinary lines by hours](../../replaced/sixth-reading.md), such as `GST [18%] applied`.

**Fix.** 43 more names are read, but only where nothing else can stand: at the end of a time field, and between the clock and the year in Java's layout. After the clock of a plain line, such a name stays a word of the message.

**Test.** `TestARareZoneIsReadOnlyWhereNothingElseCanStand` in `internal/write/intake`.
