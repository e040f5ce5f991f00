# Beside a dead machine, a gateway dates lines by its own wrong clock, and a retention deletes them

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Of three machines one was dead, and another rebooted with its clock 30 days behind. Its gateway stored lines with no time 30 days back, where complete default searches lacked them. A first retention of 14 days then deleted 100 lines that had been saved 20 s before.

**Cause.** With no majority, a gateway guessed the middle of the nodes' clocks and its own. It shared a machine with one node, so that clock won two to one.

**Fix.** The gateway's own clock has no say in the guess. Lines are dated by the earlier middle one of the nodes' clocks, and only if most of those lie within a minute of it. Otherwise the gateway refuses them with 503, and logs why.

**What failed or was guessed wrong.** The finder proposed the latest of the clocks, which deletes nothing early. It was not built: a line with no time would still be dated wrongly whenever the wrong clock is the one ahead, and every line would outlive the retention by the error.

**Cost.** Availability: a gateway that starts beside [one dead machine and one whose clock is over a minute off](../open/bug-two-clocks-that-differ.md) takes no lines until either is mended. Gateways that were running go on, unless [their own clocks jump](bug-late-wakers-leave-stale-now.md).

**Test.** `TestTheFirstMachineUpDoesNotSetTheTime` and `TestTwoClocksThatDifferALittleDateLinesByTheEarlier` in `internal/read/search`. The finder's script needs that gateway to take lines. A copy whose sender moves to another gateway at a 503 holds.
