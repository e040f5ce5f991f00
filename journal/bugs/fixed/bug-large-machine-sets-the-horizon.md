# One large machine's wrong clock makes a new retention delete new lines

State: fixed

**Found by** an independent tester of the core, by reading. It was then shown on real processes.

**How it showed.** One machine had the controller and three of five nodes, and its clock went 30 days ahead. A first retention of 14 days deleted 100 lines that had been saved 15 s before. The question that it asked first did count them.

**Cause.** Control took the median of the nodes' clocks, where a gateway takes that of their machines'.

**Fix.** Each machine counts once.

**Cost.** While the nodes of only one machine are up, the horizon stands still, and a retention cannot be shortened.

**Test.** `TestAMachineWithMostOfTheNodesHasOneClock` in `internal/cluster/control`.
