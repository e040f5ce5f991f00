# After every disk is lost, a cluster that had a delete can never be searched again

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** All nodes and control members lost their disks, and control recovered the map from a gateway. After `accept-loss`, a restore failed each time,
though its backup had the delete's record. Every search listed every shard as missing, and `status` said healthy.

**Cause.** A restore gave the nodes no record that the map already listed. Nothing reported a node that lacked one, and nothing could go on without it.

**Fix.** A restore always gives the nodes its records. Heartbeats list the records that a node cannot get, and `status` counts such a node as not working, and says what to do.
If no member that is up has a record, a second `accept-loss` gives it up. A later restore that has it puts it back in force.

**Cost.** A restore sends each record to every node, even if they have it. One more field in the heartbeat, and one for each delete in the map.

**Test.** The tests in `internal/cluster/deletes/lost_test.go`.
