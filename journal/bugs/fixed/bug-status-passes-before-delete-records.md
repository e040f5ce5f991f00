# `status --wait` passes while a refilled node still refuses searches

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** In a cluster with 400 deletes, each node got an empty disk in turn, with `status --wait` between. That passed with a fifth of the records fetched,
and the shard was missing once the next node stopped.

**Cause.** A replica is proven without the records of deletes, and no heartbeat said that a node was still fetching them.

**Fix.** Heartbeats say so, and `status` does not count such a node's replicas.

**Cost.** One more field in the heartbeat.

**Test.** The cases with `fetching` in `internal/cluster/diagnose/health_test.go`.
