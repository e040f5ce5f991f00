# With eight machines whose clocks differ a little, a search up to now lacks a line that was just saved

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Eight machines had clocks spread over 0.8 s. A line with no time was saved through one gateway, and another was at once asked for the last 30 minutes.
36 of 358 complete answers lacked it, and 18 of 247 with a spread of 0.1 s.

**Cause.** Among eight clocks the middle lies from the fourth to the fifth. A sample of seven gives one or the other. It overlapped that interval, so it [confirmed](bug-sample-of-clocks-moves-now.md) it, and then replaced it.
One gateway dated lines by the fifth clock while another ended ranges by the fourth.

**Fix.** A sample confirms only if it has both ends where the gateway has them, to within the error of the readings. Otherwise all machines are asked. The tester's case now lacks 0 of 367, and 0 of 375.

**What was weighed.** Keeping the old interval, and never a sample's. A wide or slow first poll would then have stayed for good.

**Cost.** Where the middle clocks differ by over a few milliseconds, a gateway asks every machine for its clock every 2 s. That was not timed.

**Test.** `TestASampleDoesNotNarrowTheMiddleOfTheClocks` in `internal/read/fanout`.
