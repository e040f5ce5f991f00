# A round date in a logged object moves a line that has only a clock

State: open

**Found by** an independent tester of the parser. Commit a6ec326 has it too.

**How it shows.** A job runs on the quarter hour, and logs `11:00:00.000 [main] ERROR failed {"date":"2027-01-02T08:00:00Z"}`. The line is stored under that date, even over a container runtime's time, and has no field `date`. At `11:00:07` it is right.

**Cause.** After a clock with no date, an object's time serves if the two agree to 2 seconds but for a zone (`Mentions` in `text/payload.go`).

**What failed.** Asking that the object have a message or a level put this line right, but [took their only date from others](bug-clock-head-loses-its-date.md). When that was undone, this line's clock in `TestAPayloadsTimeIsAField` was changed to `11:00:07`. The test below has the original.

**Left to try.** Let a container runtime's time overrule such an object. That was not built.

**Test.** `TestARoundDateInAPayloadIsAFieldOnTheQuarterHourToo` in `internal/write/ship/parse`.
