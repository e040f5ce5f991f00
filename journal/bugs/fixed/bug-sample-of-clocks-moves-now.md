# A minority of wrong clocks moves "now"

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Five of 15 machines were an hour behind, as when one zone's time server is off. For a tenth of the time, a gateway with a right clock followed them. Default searches were complete without a line that had just been saved,
lines with no time were stored an hour early, and `backup --since` left those lines out.

**Cause.** Every 2 s the gateway drew 7 machines, and took any 4 that agreed for the majority. With a third wrong, that is 17% of draws among 600 machines. No test had more than 7 machines.

**Fix.** A sample can only confirm the time that the gateway has, to within the error of the two readings. The first time, and any other, needs a majority of all machines.
If most are down as a gateway starts, nine in ten of the others must agree, where all of up to 7 had to.

**What was weighed.** Asking all machines every time is simpler. But a burst of 600 requests widens the error of each reading, and that error is how late a saved line can be for a search up to now.

**Cost.** A new gateway must reach half of the machines, not 4, before it serves relative ranges, or wait 1 s. A sample that does not confirm is followed by one small request to each machine. It was not timed.

**Test.** `TestOneZonesWrongClocksNeverMoveTheTime` in `internal/read/fanout`.
