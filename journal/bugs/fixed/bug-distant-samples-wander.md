# A distant gateway's samples of the clocks wander, and a search lacks a line that was just saved

State: fixed

**Found by** an independent tester of [the fix for samples](bug-sample-narrows-the-clocks.md). Commit a6ec326 has it too.

**How it showed.** 15 machines had clocks spread over 0.6 s, and one gateway was 100 ms from them. Of 407 complete searches there for the last 30 minutes, 37 lacked a line that another gateway had just saved.

**Cause.** A sample of seven clocks confirmed the time if it matched to within a round trip, and then replaced it. The next was compared with that one, so the errors added up.

**Fix.** A sample confirms only if it and the reading before it are right to within 2 ms. Otherwise all machines are asked.

**Cost.** A gateway that is over 4 ms from the nodes, or as busy, asks every machine for its clock every 2 s. That was not timed.

**Test.** `TestASampleConfirmsNothingWithinAWideError` in `internal/read/fanout`.
