# CI runs its stages side by side, and tests real upgrades

**Decision.** `.ci/run` starts three stages at once: the checks, the tests, and the tests under the race detector. The slowest packages go first. Tests that start real processes take turns, under one cap for the whole checkout.

## The problem

CI took 30 to 35 minutes. Its stages ran in turn, and each waited for a package that ran its tests one by one: 354 of `server/gateway`'s 425 s were such tests. Both upgrade tests skipped, since nothing gave them an old program.

## What was tried

The goal was 15 minutes on 32 cores. Only the last run below had the machine to itself.

| change | result |
| --- | --- |
| `t.Parallel()` in the tests that took over 2 s | `server/gateway` went from 425 s to 142, `read/loki` from 121 to 19, and `cmd/shardlight` from 69 to 15 |
| Three stages at once, with 48 turns, at a load of up to 480 | 30 minutes. Five tests failed for lack of processors or of a quick disk |
| 32 turns, and the fault tool's tests overlapped, beside other work on 8 cores | 24 minutes, at a load of 270. One run of the race detector crashed |
| 24 turns, which the fault tool's tests take too, and 8 threads a test process | 21 minutes, at a load of 70 to 130, with some other work in the second half |
| Three more slow packages first, on a quiet machine, with the tools installed and the libraries built | **18 minutes**, which misses the goal. The checks took 6, the tests 13, and the race detector 18 |

**The first guess was wrong.** The plain tests need only two minutes of 32 cores, so CI seemed to be mostly waiting. But a whole run takes over 20,000 CPU-seconds, or 11 minutes of every core. The race detector and the fault tool, which builds the program once for each planted bug, take most of that. So overlapping alone cannot halve the time with room to spare.

Left to try: build the fault tool's program once, with each bug behind a knob; and find why `read/search` takes 1,700 CPU-seconds under the race detector.

## Where the processors go, at 0.6.0

CI had grown to 29 minutes again. We ran each stage once through `go test -exec`, with a wrapper that records a package's CPU time, its clusters' included. The machine was shared.

| | CPU-seconds | the dearest packages |
| --- | --- | --- |
| under the race detector | 13,900 | `read/search` 1,630, `cluster/backup` 1,570, `server/gateway` 1,390, `storage/segment` 1,160 |
| the plain tests | 7,500, without the real shippers' | `tools/fault` 1,730, `testing/upgrade` 1,290, `web` 580 |

That is 11 minutes of 32 cores, before any test is compiled, and before the checks and the three minutes of pods, which run alone. We hoped for one waste that all clusters share, such as a slow start of the program, and found none.
A start takes 0.2 CPU-seconds under the detector, and two backup tests' profile was the detector's own reads and writes, spread over all the code. So 15 minutes cannot be reached without testing less under the detector, and we left it.
A whole run of 0.7.0 took 25 minutes, with the simulation running beside its first half.

## What the crowding showed

| test | cause | change |
| --- | --- | --- |
| `TestANewClusterTakesOverAnArchive` | `apply` gives a store 5 s, and the disk's fsyncs took longer | The archive is in memory, as the members already were |
| `TestAReadShowsNothingOfOtherDatasets` | A hint gets a share of its search's 2 s | That search has a minute |
| Three tests of `read/search` under the race detector | Real deadlines of over a minute passed, at a load of over 400 | None. They passed at 270, and are why the turns are few. They should move to the fake clock |
| `read/alerting` under the race detector | Go gives all of a `synctest` bubble's timers one context in the detector. Two goroutines that take due timers at once can corrupt it, which fits the crash | That package has one processor there, and so makes 8 random runs where the plain test makes 60 |
| `TestAnOversizedOldBlockIsReadWhole` | It measures the heap through a helper, and had been made parallel | It runs alone again |
| `TestPlantedBugsAreCaught/early-ack` | It missed in 12 scenes running. Beside two full disks a gateway soon stops writing to the third, so the bug has only a moment to show. 0.3.3 needed up to four scenes too, and a receipt may have made it rarer | The scene pauses the two nodes. A second reader found it as strict, and saw it catch the bug in the first scene of four runs |

## Upgrades

The tests build each format's commit from the history, once for a machine. They open its data, backups, archive, settings and `ship` state. The rolling test sends every keyed request to a gateway of each release, under rules, and requires a complete answer with each line once from both, after every request.

The test of the conversion used to wait until `status` showed it in progress, which a quick machine finishes first. It now requires that no old segment is left, and a unit test has the status.
