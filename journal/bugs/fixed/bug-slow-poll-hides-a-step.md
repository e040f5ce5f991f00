# A gateway whose link has turned slow misses a step of the middle clock, and hides lines that were just saved

State: fixed

**Found by** an independent tester of [the fix for late readings](bug-late-reading-moves-now.md), which caused it. No release has it.

**How it showed.** One gateway's round trip rose to 350 ms, and the middle node's clock was stepped by 0.15 s. All 85 of its complete searches for the last 30 minutes lacked a line that another gateway had just saved.

**Cause.** A slow poll that agreed with an exact earlier one, to within its own error, left that one in place. A smaller step than the error was so taken for none.

**Fix.** The earlier reading still dates lines, but a range ends no earlier than the slow poll allows.

**Cost.** After a slow poll, a relative range can lie up to its round trip later.

**Test.** `TestAStepThatASlowPollCannotTellEndsNoRangeEarly` in `internal/read/fanout`.
