# A keyed request waits for the records of deletes, for ever if one has been given up

State: fixed

**Found by** an independent tester of the fix for [keyed retries that cross an upgrade](bug-retry-across-upgrade-undoes-delete.md).

**How it showed.** After `accept-loss` had given up a delete's record, each keyed JSON array, and each keyed text that starts with a time, got 503 on a healthy cluster.
After 300 deletes, and beside a frozen node, a gateway that had just started also refused them for a while.

**Cause.** Such a request needs the batch IDs in every record. The gateway went on fetching the one that was lost. It also fetched one at a time, and waited 0.2 s whenever it asked the frozen node first.

**Fix.** It leaves out a record that has been given up, as replicas do, and fetches 32 at once.

**Test.** `TestMarksGoOnWithoutARecordThatWasGivenUp` and `TestMarksOfManyDeletesComeWithinARequestsWaitBesideAFrozenNode` in `internal/cluster/deletes`.
