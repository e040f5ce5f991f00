# The node and the simulation share their hosting, and the checkers share little

**Decision.** Package `replication/host` opens a replica, has it follow the map, and hands it writes, reads, marks and peers' messages, for both
the node and the simulation. Each keeps its own clock, network and job queues. The checkers share their control of processes and their check of
a summary's shards, but not their histories.

## The problem

The simulation had a copy of the node's dispatch, and the two had drifted. The copy never checked whom a peer's request was for, kept any number of early marks,
and sent control a report that a real node does not.

## Options

Only the last was built.

| option | outcome |
| --- | --- |
| run the node's goroutines, lock and timer in the simulation | A goroutine that waits for a mutex stops the fake clock. The seed could also no longer put other events between a job and its completion |
| share the timer too | The simulation never gives a replica an early tick, since that could hide a deadline that was never asked for. The node may, so the simulation would be less strict |
| **share the dispatch, behind a `Driver`** (3db9aea) | 113 of the first 120 seeds kept their digests. With the needless report taken out of the old code, 118 did. The other two, 41 and 89, did not replay exactly before the change either |

Fourteen planted bugs that touch hosting were then run, and each was still found. Twelve took under 400 seeds. That control keeps no marks took 358 with `-rollbacks`,
and that a write carries no horizon 898 with `-retention`. The other planted bugs were only checked to apply and to compile.

A node's holding of write replies is still outside the simulation. It depends on the pace of background sealing, which the simulation drives by hand.

## The checkers

The three histories stay apart. The load tool keeps 24-bit fingerprints, since it checks billions of lines. The fault tool keeps replies word for word, so that
it can judge them later. The simulation judges each answer at once, with the whole world in view. One type for all three would be their union. That was reasoned about, and not built.

## Two heaps stay

Both were rebuilt on `container/heap`, and timed five times in turn on a busy machine. These are the medians.

| benchmark | by hand | `container/heap` |
| --- | --- | --- |
| `rank`: the first 1,000 of 100,000 | 1.18 ms | 1.72 ms |
| `merge`: the cut-off for 500 lines from 600 shards | 0.21 ms | 0.25 ms |
