# A shard that is moved off old disks answers without waiting for their witness

State: fixed

**Found by** an independent test of [the list of gateways](../../cluster/listed-gateways.md).

**How it showed.** The disks had gone back while the gateway that saved their lines was down. After a drain, answers were complete without those lines.

**Cause.** Only the replicas that had rebooted waited, and control replaced them.

**Fix.** They do not report that they have caught up, which every commit, addition and swap needs. So the shard is not repaired while it waits.

**Test.** `TestTwoReplicasThatRebootTogetherAnswerOnlyOnceWitnessed` in `internal/replication/replica`.
