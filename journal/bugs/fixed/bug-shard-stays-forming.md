# One bad disk or unreachable node keeps a shard "forming" for good

State: fixed

**Found by** independent testers of the core and of the operator's tools.
**How it showed.** After a restore or a cluster's creation, shards with two good replicas took no write and answered no search.
**Cause.** Forming needs every member to pull from all, and control counted a member as out only if its node was down.
**Fix.** A restore [no longer forms shards](bug-restore-beside-a-cut.md). The members of a forming shard report whom they miss. Control replaces one that all
its fellows miss, or whose disk is failing, and does not choose it again. If that member is a survivor of an accepted loss, the shard is stranded instead.
A second `accept-loss` gives it up, and its lines are then copied even from a disk that stores nothing.
**Cost.** None.
**Test.** `TestANewShardFormsWithoutAMemberThatHindersIt` in `internal/cluster/placement/forming_test.go`, and both tests in `internal/replication/replica/recovery_test.go`.
