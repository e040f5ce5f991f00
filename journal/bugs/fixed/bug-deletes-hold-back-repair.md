# A run of deletes keeps a dead node from being replaced

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A node was dead, a spare was up, and a script ran `admin delete` every 10 s. After 111 s the shard still had two replicas, and no copy had begun. It was healthy 30 s after the last delete.

**Cause.** Each delete gives every shard a new epoch, and the planner began all of a shard's waits anew with each epoch. The gap of 5 s between deletes outlasts the wait before a shrink, but not the one before a copy.

**Fix.** An epoch that brings a delete, and leaves the number of members as it was, keeps the start of that wait.

**Cost.** None.

**Test.** `TestDeletesDoNotMoveTheEndOfAGracePeriod` in `internal/cluster/placement`.
