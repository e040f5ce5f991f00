# A search that reaches past the retention gives no notice

State: fixed

**Found by** a review of release 0.1.0.

**How it showed.** The answer was complete, and said nothing of the lines that had expired.

**Cause.** A search never compared its range with the horizon.

**Fix.** The summary has a hint. It stays complete, since it has every line that the cluster is still to keep.

**Cost.** None.

**Test.** `TestARangePastTheRetentionGetsAHint` in `internal/cluster/backup`.
