# On one or two shards, a resend waits for a lagging horizon

State: fixed

**Found by** the author of the fix for [retries beside a lagging horizon](bug-retry-beside-lagging-horizon.md), and on two shards by an independent tester of the fix for [resends after a diversion](bug-resend-after-diversion-goes-early.md).

**How it shows.** A keyed request is sent again after the retention, while the horizon has yet to pass its first copy, and every shard has a copy. It gets 503, while a new request gets 200. No line is lost.
On one shard with a retention of 20 s, after 23 s without control, that lasted 17 s. After a shutdown it can last a whole retention, and `ship` sends nothing else meanwhile. Adding a shard ends it at once.

Two shards need three sends of old lines. With a retention of 30 s, lines that were 27 s old were sent at 0, 5 and 32 s, with control down from 22 s.

**Cause.** A retry could arrive anew only on a shard that lacks the batch, and [an outlived copy must not serve](bug-outlived-copy-has-nowhere-to-go.md).
On two shards, the second send comes over a retention after its lines' time, so it takes the only other shard. By the same steps, a larger cluster is used up by more resends.

**What failed.** A fix left the lines' time out of account on two shards. The third send then got 200, and kept 100 of 100. But the earlier bug was back: a complete search had 40 of 120 lines.
At the second send, the cluster is the same whether the lines were imported late, or were diverted when new and that copy has expired. The second case needs the other shard, and the first needs it left free.

**What failed next.** [Renewing the copy in place](../../replaced/renewals.md) was built. On one shard with control down, a resend then got 200 in 10 ms, for up to 4,096 batches.
But a tail skipped those lines, and thousands of them made backups hang, which is worse than the 503. It was dropped.

**Fix.** A shard takes the resend itself, and [masks its earlier copy](../../storage/batch-index.md). No resend is diverted or waits for the horizon.

**Test.** `TestResendsAreTakenOnOneShardThoughTheHorizonLags` in `internal/cluster/backup`. The simulation no longer allows that 503, which one of 40,000 fresh seeds had met beyond its allowance.
