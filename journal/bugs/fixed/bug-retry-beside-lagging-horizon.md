# A retry after the retention is acknowledged, and goes with its first copy, while the horizon lags

State: fixed

**Found by** an independent tester of the core, twice under random faults.

**How it showed.** With a retention of 30 s, control was down for 11 s. A keyed request was resent 33 s after it had been saved. It got 200, and its lines went 12 s later.

**Cause.** [A copy makes way](../../replaced/expired-copies.md) only once the horizon has passed it. The horizon always lags a little, and after an outage by hours or days.

**Fix.** A confirmation gives the arrival of the replica's copy. If that is older than the retention, the gateway does not count it, and diverts the batch to another shard,
where it arrives anew. Searches and counts already take a diverted batch once. If no other shard is up, the sender waits.

**What was weighed.** None of these was built. A gateway that pushed the horizon on by its own clock would delete early after a jump. Replacing a live copy needs an atomic swap on three replicas.
Refusing in every case would stop a sender for as long as the horizon lags, which after a shutdown is a whole retention.

**What stays.** For that last reason, this fix let the copy serve if every shard had one and the horizon was far away. [That is fixed too](bug-outlived-copy-has-nowhere-to-go.md).
A retry within the retention is still a plain duplicate, and goes with its first copy.

**Cost.** One more field in a confirmation, and one read of a batch's header for each duplicate. Two shards hold such a batch until the horizon passes its first copy.
A cluster of one shard answers such a retry with 503 until then.

**What failed.** The simulation demanded that every write succeed in fair weather, and 2 of 1,500 seeds met that 503. It now allows it where a 200 would be wrong,
and checks that no acknowledgement rests on such a copy.

**Since then** [a later copy replaces an earlier one](../../storage/batch-index.md), which has taken the place of this fix.

**Test.** `TestResendsAreTakenOnOneShardThoughTheHorizonLags` in `internal/cluster/backup`, and `internal/write/ingest/resend_test.go`.
