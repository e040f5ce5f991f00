# A new controller, or a pause, starts the wait for a third copy again

State: fixed

**Found by** a stress test with a zone down.

**How it showed.** With the wait cut to 20 s, a change of controller made shards healthy after 35 s, and not 24 s. After such a change, pauses of 4 s in every 14 s kept every shard on two copies for as long as they went on.

**Cause.** The planner timed the wait in memory, from the last change of the shard's members that were out. A new controller's first moments, and a pause of many nodes, also counted as an outage, which gave one dead node the long wait.

**Fix.** [The map stores when each node failed](../../cluster/wait-from-the-failure.md), and every wait runs from then.

**Test.** `TestTheWaitRunsFromTheFailureWhateverHappensNext` in `internal/cluster/placement`, and `TestTheWaitForAZoneOutlastsControllersAndPauses` in `internal/cluster/control`.
