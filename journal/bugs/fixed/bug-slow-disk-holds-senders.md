# One slow disk holds up every acknowledgement

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** With fsyncs of 400 ms on one node, acknowledgements took 13 to 20 s under a healthy `status`.

**Cause.** Gateways wait for the third replica, so that overload does not leave it behind. A slow disk got the same patience, without end.

**Fix.** A gateway leaves behind a replica that lags alone, and a node reports its slow disk. See
[slow, full and unreliable nodes](../../cluster/slow-and-full-disks.md).

**What failed or was guessed wrong.** At first the batches that had waited all went at once, past the other nodes' windows.

**Cost.** The slow replica is filled by repair.

**Test.** `TestASlowReplicaCostsNoMoreThanASilentOne`, `TestASlowDiskIsLeftBehindEvenInAFlood` in `internal/write/ingest`.
