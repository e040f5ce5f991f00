# A node that pauses briefly moves "now", and a search lacks a line that was just saved

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Three machines had clocks 0.4 s apart, and the middle one was paused for 0.4 s now and then. Of 246 complete searches for the last 30 minutes, 84 lacked a line with no time that another gateway had just saved.

**Cause.** A poll took its error from the first majority to answer. A reading that came later can be wrong by half of its round trip, and was still taken for an exact middle clock.

**Fix.** A late reading stands for an interval, and the middle clock's bounds come from the ends of those. The tester's case now lacks 0 of 367. The same mistake was in two more places, found by reading:

- When most nodes answer slowly, the error was wide enough for a gateway to use its own clock, though that was ahead. A slow poll that shows no change now leaves the more exact reading in place, with 2 ms more error each time. That [hid a step of the clocks](bug-slow-poll-hides-a-step.md) at first.
- A distant gateway ended a range by its own clock, though that could be behind by a round trip. It now does so only within 8 ms of the latest that the nodes' time can be.

**Cost.** Through a distant gateway, a relative range can lie up to a round trip later than it did.

**Test.** `TestALateReadingDoesNotMoveTheMiddleOfTheClocks`, `TestAPollBoundsTheMiddleClockThoughItsNodePauses`, `TestASlowPollKeepsAMoreExactReadingUnlessTheClocksHaveMoved` and `TestADistantGatewayThatIsALittleBehindEndsNoRangeEarly` in `internal/read/fanout`.
