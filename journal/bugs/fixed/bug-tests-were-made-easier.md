# Five tests had been made easier, with no reason given

State: fixed

**Found by** a review of the project's history.

**How it showed.** Commits about other things had cut these tests, so a fault could have passed them.

| test | was cut to | has again |
| --- | --- | --- |
| `TestHedgingInTheModel`, busy and overloaded (c2d2e68) | 120 nodes, over 99% complete, and useful work of over 0.8 | 600 nodes as well, all complete, and over 0.9 |
| `TestCrashAtEveryOperation` (aa82084) | 4 seeds | 6 |
| `TestFlippedBit` (aa82084) | 300 flips | 600 |
| `TestTailAcrossReplicas` (f22d9c3) | 16 seeds | 40 |
| the codec's round trip (5119225) | payloads of 17,000 bytes | 40,000 |

**Cause.** The hedging model had failed its marks at the time. The others were probably cut for speed.

**Fix.** The old sizes and marks are back, and today's product passes them unchanged.

**What was guessed wrong.** That the hedging marks would need an expected failure. They hold at the test's seed, with little to spare on 600 nodes: seeds 1 to 4 give useful work of 0.917, 0.912, 0.919 and 0.865,
against 0.98 on 120 nodes, whose run is five times as long. Useful work is still divided by the time over which searches arrive, as c2d2e68 made it.

**What was left as it is.** `TestStarvedClusterSoonGetsNoFreeAttempts` stops at 1.9 s (9743fc3). At 2 s its script ticks a search that has ended, which is a fault of the script.

**Cost.** About 25 s of processor time in each run of the tests.

**Test.** Those in the table.
