# Searches stay partial after the retention has passed a restore

State: fixed

**Found by** an independent tester of the operator's tools.
**How it showed.** `status` showed no doubt, and searches still said "restored from a backup", even after every node had restarted.
**Cause.** Control drops a doubt without a new epoch, and a replica took doubts only with one.
**Fix.** `Replica.Configure` takes the doubts, and their acknowledgement, from every map of its epoch.
**Cost.** None.
**Test.** `TestADoubtEndsWithoutANewEpoch` in `internal/replication/replica/expiry_test.go`.
