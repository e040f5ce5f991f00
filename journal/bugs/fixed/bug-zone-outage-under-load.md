# With a zone down, a busy cluster gives partial answers

State: fixed

**Found by** a run on 600 machines.

**How it showed.** On 600 one-core machines, 90% of jobs were complete with a zone cut off, 93% with its power off, and 70% with the controller's zone
cut off. An earlier build had completed about half. On 30 machines with plain lines, all were complete.

**Cause.** Two replicas take the work of three, and the slowest pair becomes [an overloaded group](bug-overload-answers-partial.md). One gateway's
machine was also faulty in that run.

A second cause showed in the model. A request that had gone to a node just cut off was never moved, if the other shards were slow: that passed for overload.

**Fix.** [Admission](../../searching/admit-by-cost.md) goes by the slowest shard's backlog, on the replicas that answer. So the excess is refused, from the first reports after the cut.
A silent node now counts as gone whenever another replica of the shard still speaks. In the model, a cut at half of the capacity gives no partial answer,
about 1% are refused, and 4% lose their field lists. It has not been run on 600 machines.

**What failed or was guessed wrong.** [Three causes of the earlier collapse](../../storage/fleet-overload.md) were removed. The model's test of a cut failed at half
of the capacity, and its load was lowered to 0.4. This test has the load that failed.

**Compared with 0.1.0.** Each build ran three times, in turn, as 150 node processes in three zones, 2 gateways and 3 control members, on one quiet
32-core machine. The runs used `fault fleet --nodes 150 --shard-rate 100 --searches 20 --seed 1`, with uncommitted changes: the phases below, disks in memory,
two minutes of history, no field lists, and no check of the answers' lines. The cells are complete jobs, of all jobs in the three runs.

| phase | s | 0.1.0 (b2e3646) | a58243a |
| --- | --- | --- | --- |
| a zone and a control member cut off | 7 | 433 of 433 | 454 of 454 |
| the same members killed | 6 | 353 of 353 | 358 of 358 |
| a zone and the controller cut off: a fifth of the links each second, and those within control last | 10 | 513 of 649 | 608 of 608 |
| the stretches after each of those | 4 to 7 | 877 of 877 | 875 of 875 |

Those runs came before the fix, and did not show the bug. The load was 10 to 15% of what the cluster completed in overload, and a shard held about 12,000 lines, against 3.6 million on the 600 machines.
When calm, the nodes used 4.4 to 5.7 cores in all, and those of 0.1.0 used 3.0 to 3.5, so they may have less room to lose a zone. And since all nodes shared the cores,
losing a zone took no processors away.

So the same phases ran on 18 nodes with each zone confined to one core, and 240,000 lines a shard. These are single runs, on a machine whose load average
was 37 to 184, so they show large effects only. At 50 jobs a second, both builds completed every job in all three faults. At 100, which is 43 to 53% of what
they completed in overload:

| complete, busy, partial | 0.1.0 | 603db3e |
| --- | --- | --- |
| cut off | 732, 20, 0 | 714, 0, **4** |
| killed | 574, 27, 0 | 583, 0, 0 |
| cut off link by link, with the controller | 982, 18, 0 | 976, 0, 0 |

The cut began while 603db3e was [still recovering from loading the history](bug-overload-answers-partial.md), which may explain its four.

**Test.** `TestAFleetAtHalfItsCapacitySurvivesAZoneCut` and `TestAFloodWithAZoneDownIsServedWholeOrRefusedAtOnce` in `internal/read/serve`.
