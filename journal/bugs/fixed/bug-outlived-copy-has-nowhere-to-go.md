# If every shard has an outlived copy, a retry gets 200 and its lines go early

State: fixed

**Found by** the author of the fix for [retries beside a lagging horizon](bug-retry-beside-lagging-horizon.md), and on two shards by an independent tester of resends.

**How it showed.** Two shards had a retention of 30 s. Keyed requests with lines that were 27 s old were sent at 0, 5 and 32 s, with control down from 12 s. The third send got 200, and all 100 lines were gone 25 s later.
On one shard it took only two sends.

**Cause.** A retry can arrive anew only on a shard that lacks the batch. With no such shard, and the horizon over half a retention away, the gateway let the old copy serve, to spare the sender a long wait.

**Fix.** A copy that is older than the retention never serves. The sender gets 503 until the horizon has passed it, or a shard is added, and the reply says so. The case above then keeps 100 of 100.

**What failed.** Storing the retry under the batch's next ID kept the lines. But a complete search gave each twice for as long as the old copy lasted, and a line that had been deleted came back.

**What was weighed.** A gateway could have control hold the horizon at that copy for a retention. It was not built. Nothing records which batch a hold is for, so a sender that repeats its requests daily would stop all expiry for good.

**Cost.** [The wait](bug-resends-use-up-a-small-cluster.md) can now last a whole retention, and not half of one. That was first judged worse than the bug.
It is longest where the old rule did least harm: just after a long shutdown, the old copy would have lasted nearly a retention. Adding a shard ended it within 2 s.

**Since then** [a later copy replaces an earlier one](../../storage/batch-index.md), which has taken the place of this fix.

**Test.** `TestResendsAreTakenOnOneShardThoughTheHorizonLags` in `internal/cluster/backup`.
