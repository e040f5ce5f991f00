# A drain moves a shard to nodes that still refuse searches

State: open

**Found by** an independent tester of the whole system.

**How it showed.** After 400 deletes, three new nodes were started on disks that take 8 ms to sync, and the three old ones were drained at once. Control swapped all three within 4 s,
each while `status` said that the entrant lacked the record of a delete. Searches missed the shard for about 5 s, though no member had failed. The gap grows with the number of deletes and the time of a sync.
With no deletes, all 106 counts were complete.

**Cause.** A node answers no search until it has the record of every delete, and says so in `Heartbeat.Fetching`. Only `diagnose` reads that. `roster.view` does not pass it to the planner,
whose `step` swaps once the learner's copy is whole and the shard is healthy.

**Left to try.** Put `Fetching` in `placement.Condition`, and give up no working member while the learner or a member that stays has it set. Repair of a shard that lacks a member should not wait for it. No fix was tried.

**Test.** `TestADrainWaitsForANodeThatLacksDeleteRecords` in `internal/cluster/control`, where heartbeats become the planner's view.
