# Lines outlive a new or shorter retention by more than a quarter

State: fixed

**Found by** a review of the guarantees.

**How it showed.** A segment that was merged under no retention, or a longer one, was kept until its last line had expired. Its older lines were found
until then.

**Cause.** Retention deletes whole segments, and limits a segment's span only when it is merged.

**Fix.** When a log's first batch has outlived the retention by a fifth, its segment is [trimmed](../../replaced/expired-copies.md) of the expired batches at its start.
Only the start is dropped, so a batch that was stored out of turn, as by a restore, goes with those before it.

**Cost.** Such a segment is rewritten about every fifth of the retention until it is gone, and a few more times on a shard that has gone quiet.

**Test.** `TestLinesMergedBeforeARetentionWasSetExpireInTime` in `internal/storage/store`.
