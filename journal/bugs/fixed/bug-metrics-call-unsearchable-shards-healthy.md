# The metrics call shards healthy that `status` calls out of service

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** After a delete, the nodes and control lost their disks, and the loss was accepted. No member had the delete's record, so every search was partial, and `status` said "0 of 1 shards healthy".
`shardlight_control_shards` counted the shard as healthy, so `ShardlightShardsUnavailable` did not fire.

**Cause.** `status` corrects the reports of a node that lacks a delete's record, or whose disk is full. The metric judged the reports as they came.

**Fix.** Both judge the corrected reports. So the metric now also counts a full disk before a write has met it.

**Cost.** The controller indexes the reports once more in each tick. It was not timed.

**Test.** `TestTheMetricsCallAShardThatLacksARecordUnavailable` in `internal/cluster/deletes`.
