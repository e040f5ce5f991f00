# Lines outlive a new or shorter retention by more than a quarter

State: open

**Found by** a review of the guarantees.

**How it showed.** A segment that was merged under no retention, or a longer one, is kept until its last line has expired. Its older lines are found
until then.

**Cause.** Retention deletes whole segments, and limits a segment's span only when it is merged.

**What a fix needs.** Such a segment must be [trimmed](expired-copies.md), as it already is for a late retry. It has not been tried.

**Test.** `TestLinesMergedBeforeARetentionWasSetExpireInTime` in `internal/storage/store`.
