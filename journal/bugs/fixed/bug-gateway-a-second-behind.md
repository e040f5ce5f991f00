# A gateway that is a second behind leaves just-saved lines out of "the last 30 minutes"

State: fixed

**Found by** an independent tester of the core, with a patched clock.

**How it showed.** Twenty of twenty searches, each just after an acknowledgement, were complete without its lines.

**Cause.** A gateway trusted its own clock within 2 s of the nodes', in either direction. One that is behind ends its ranges early, and one that is ahead dates lines in the future.

**Fix.** The tolerance now has one side. A range's "now" is the nodes' time if the gateway's clock is provably behind it, and a line's arrival is if the gateway's is provably ahead. "Provably" allows for the time that the readings took, so equal clocks behave as before.

**What failed.** The first fix took "the nodes' time" from the first two that agreed, and of those the later. A tester of that fix set one machine a second ahead, with a node and a gateway on it,
and lost a sixth of the lines again. A gateway now hears its whole sample, and dates by the lowest value that the middle clock could have, and searches by the highest.

**What was weighed.** Ending every range 4 s in the future needs no readings. But a program that polls from the last summary's `to` would then skip those 4 s each time.

**Cost.** None. What is left is a skew smaller than half the round trip of the last reading, plus 2 ms, and [most clocks being wrong](../../../docs/guarantees.md#where-they-end).

**Test.** `TestASearchUpToNowReachesALineSavedThroughAnyGateway` in `internal/read/fanout`.
