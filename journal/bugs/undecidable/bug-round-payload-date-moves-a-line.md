# A round date in a logged object moves a line that has only a clock

State: undecidable

**Found by** an independent tester of the parser.

**How it showed.** A job ran on the quarter hour, and logged `11:00:00.000 [main] ERROR failed {"date":"2027-01-02T08:00:00Z"}`. The line was stored under that date, even over a container runtime's time, and had no field `date`.

**Cause.** After a clock with no date, an object's time served if the two agreed to 2 seconds but for a zone.

**What failed.** Asking that the object have a message or a level put this line right, but [took their only date from others](../fixed/bug-clock-head-loses-its-date.md).

**What is fixed.** A runtime's or a collector's time overrules such an object. Otherwise [most lines of the layout](../../ingest/doubtful-readings.md) must have one that agrees.

**The two histories.** That line is the only one of its layout, and nothing else gives it a time.

1. A wrapper three hours east of UTC put its clock before a record that was written on 2 January.
2. A job logged an order's date at 11:00 today.

**Safe behaviour.** The line's text is stored as it came, so a search for its words finds it. The guess is counted in `shardlight_intake_guesses_total`, or by a notice of `ship`.
The object's time serves.

**Tests.** `TestARoundDateInAPayloadYieldsToTheRuntimesTime` in `internal/write/ship/parse`. `TestALoneOldLineWithTwoReadingsKeepsItsTextAndIsCounted` in `internal/write/intake` shows what remains.
