# On one shard, a retry after the retention waits for a lagging horizon, or its lines go early

State: open

**Found by** the author of the fix for [retries beside a lagging horizon](bug-retry-beside-lagging-horizon.md).

**How it shows.** A keyed request is sent again after the retention, while the horizon has yet to pass its first copy. The cluster has one shard, or every shard has such a copy.
If the horizon is within half a retention of the copy, the sender gets 503 until it has passed. Otherwise it gets 200, and the lines go with the first copy, after as little as two fifths of a retention.

**Cause.** A retry can arrive anew only on a shard that lacks the batch.

**Left to try.** Let the three replicas replace the copy with the later one. It was not built.

**Test.** `TestAnOutlivedCopyNeverServesARetryOnOneShard` in `internal/write/ingest` shows the 200. The simulation allows the 503, in `retry.mustWait`, and a fix should remove that.
