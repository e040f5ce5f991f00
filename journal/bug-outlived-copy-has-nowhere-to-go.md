# On one shard, a retry after the retention waits for a lagging horizon, or its lines go early

State: open

**Found by** the author of the fix for [retries beside a lagging horizon](bug-retry-beside-lagging-horizon.md).

**How it shows.** A keyed request is sent again after the retention, while the horizon has yet to pass its first copy. The cluster has one shard, or every shard has such a copy.
If the horizon is within half a retention of the copy, the sender gets 503 until it has passed. Otherwise it gets 200, and the lines go with the first copy, after as little as two fifths of a retention.
The same befalls a request whose two arrivals are [restored by two commands](bug-restore-keeps-first-arrival.md) into a cluster of one shard, before its retention is set.
So it does if one command restores them from two clusters' backups, as `TestTheLaterOfTwoClustersArrivalsIsKeptOnOneShard` in `internal/cluster/backup` shows.

**Cause.** A retry can arrive anew only on a shard that lacks the batch.

**What failed.** Two fixes were built, and run on real processes: one shard, a retention of 40 s, and control down for 43 s between a request and its retry. As it is, the retry got 200 at once, and its lines stayed for 38 s.

| fix | outcome |
| --- | --- |
| Store the retry under the batch's next ID | The lines stayed. But a complete search gave each twice for as long as the old copy lasted, and a line that had been deleted came back |
| Always answer 503 until the horizon has passed the copy | The lines stayed, and were stored once. But the sender was refused for 34 s. Under a retention of 14 days that is 11 days, for which `ship` would send nothing else |

Each is worse than lines that go early, having been kept for a whole retention since they were first saved. Neither was kept.

**What was weighed.** A gateway could have control hold the horizon at that copy for a retention. It was not built. Nothing records which batch a hold is for, so each resend of a request must start another.
A sender that repeats its requests daily would then stop all expiry for good, and fill the disks. With a limit on holds, the lines of later resends go early as they do now.

**Left to try.** Let the three replicas replace the copy with the later one, which needs a new record in their logs.

**Test.** `TestAnOutlivedCopyNeverServesARetryOnOneShard` in `internal/write/ingest` shows the 200. The simulation allows the 503, in `retry.mustWait`, and a fix should remove that.
