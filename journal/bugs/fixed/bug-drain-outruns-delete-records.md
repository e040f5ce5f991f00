# A drain moves a shard to nodes that still refuse searches

State: fixed

**Found by** an independent tester of the whole system.

**How it showed.** After 400 deletes, three new nodes were started on disks that take 8 ms to sync, and the three old ones were drained at once. Control swapped all three within 4 s,
each while `status` said that the entrant lacked the record of a delete. Searches missed the shard for about 5 s, though no member had failed. The gap grows with the number of deletes and the time of a sync.
With no deletes, all 106 counts were complete.

**Cause.** A node answers no search until it has the record of every delete, and says so in `Heartbeat.Fetching`. Only `diagnose` read that. `roster.view` did not pass it to the planner,
whose `step` swaps once the learner's copy is whole and the shard is healthy.

**Fix.** The planner sees `Fetching`, and makes no swap while the learner has it set, unless the member that would leave has too. Repair of a shard that lacks a member does not wait.

**Cost.** A planned move to a new node takes as much longer as that node needs for the records.

**Test.** `TestADrainWaitsForANodeThatLacksDeleteRecords` in `internal/cluster/control`, where heartbeats become the planner's view.
