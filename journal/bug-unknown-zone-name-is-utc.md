# A time in `BRT`, `ICT` and some other zones is stored hours off

State: open

**Found by** an independent test of how lines are read.

**How it shows.** A live line with `"time":"2027-01-09 17:40:14 BRT"`, or Java's `Sat Jan 09 17:40:14 BRT 2027`, is read in the request's `zone`, or else as UTC. So the last 30 minutes lack it. The same goes for ART, COT, PET, CLST, ICT, MYT, PHT, TRT and GST, and for PKT, WAT and EAT in Java's layout. What was written is kept, and a gateway counts the guess.

**Cause.** These names are in neither `zoneMinutes` nor the `meanings` that [the time of sending settles](bug-ambiguous-zone-is-utc.md).

**What failed.** The names were added at a new cluster version, since a retry across the upgrade [would otherwise be stored twice](bug-redated-retry-crosses-upgrade.md). That [moved ordinary lines by hours](sixth-reading.md).

**Left to try.** The same for time fields and Java's layout alone.

**Test.** `TestALiveLineInARareZoneIsOnTime` in `internal/write/intake` is expected to fail.
