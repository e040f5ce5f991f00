# After a repair, a tail showed cold lines from before it began

State: fixed

**Found by** an independent check of what clients sent and got back, with `hot: 8s`.

**How it showed.** A node came back with an old disk. A tail that had begun two seconds earlier then showed 98 requests that were 15 to 100 s old, as if they had just arrived.

**Cause.** A tail took a batch for new if it lay past the position by which the log had held all that the tail jumped over, since a log took no batch twice.
That ended with [cold lines](../../cluster/cold.md). Replicas drop a cold batch at different times, so one that is refilled can copy it from a late peer, and pass it on to a peer that had dropped it.
A tail that began on a shard with only cold lines did not even record what it had jumped over.

**Fix.** A cold batch that arrived before the jump is left out, wherever it lies, and the tail announces a gap. The jump covers all arrivals up to the boundary.

| option | why not |
| --- | --- |
| Leave it out with no gap | A request that is saved after a long outage can keep its first arrival, and the tail owes that one |
| Let replicas refuse cold batches from peers | They would have to ask the archive whether it has each, so repairs would wait for the store |

**Test.** `TestTailDoesNotShowColdLinesThatARepairBringsBack`.
