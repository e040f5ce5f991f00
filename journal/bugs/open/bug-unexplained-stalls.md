# Two long stalls on a crowded machine were never explained

State: not reproduced

**Found by** a benchmark of control, and the fault tool.

**How it showed.** With 1,000 nodes on one machine at a load average of 400 to 900, two of four zone outages had not been repaired after 110 s.
In another run, the acknowledgements of seven unrelated clusters took 3 to 8 s for the same 20 s. No line was lost, and no answer was wrong.

Under the race detector, one cluster of the fault tool was not whole 90 s after a node's files were damaged (`flipped-bits/node`, seed 473360534). Its logs were not kept. The seed passed three times without the detector, as did 279 restarts with such damage. Other tests' fsyncs took up to 0.8 s two minutes later. Another 120 runs under the detector passed, about two thirds of them with that seed. The test now prints the logs if it fails.
It then passed 211 runs on a crowded machine. So did 768 rounds of damage to one of four nodes, on disks in memory, with most of the flips aimed at files' first and last bytes.
One lead is untested: a shard is not healthy while some of its members' disks count as slow and others do not, which a busy shared disk could keep up for 90 s.

**Cause.** Not known. The seven clusters [shared one physical disk](../../testing/fault-testing.md) with other work, and stalled and recovered together, which points
to that disk. On a quieter machine each step of the outage takes under 5 s. With 100 nodes, [crowding alone](../../testing/crowded-runs.md) took a repair from 2.6 to 28 s. Neither case has been run again at its full size.

**Test.** None shows it. `BenchmarkZoneOutage` in `internal/cluster/control` is the first case.
