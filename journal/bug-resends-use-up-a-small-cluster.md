# On two shards, a third send of old lines waits for a lagging horizon, or goes early

State: open

**Found by** an independent tester of the fix for [resends after a diversion](bug-resend-after-diversion-goes-early.md), which caused it. Commit 5369d50 does not have it.

**How it shows.** Two shards have a retention of 30 s. Keyed requests with lines that are 27 s old are sent at 0, 5 and 32 s. With control down from 22 s, the third send gets 503, while a new request gets 200.
With control down from 12 s it gets 200, and all 100 lines are gone 25 s later. Without the send at 5 s, they stay.

**Cause.** The second send comes over a retention after its lines' time, so it arrives anew, on the only other shard. The third then finds a copy on each, and [has nowhere to go](bug-outlived-copy-has-nowhere-to-go.md).
By the same steps, a larger cluster is used up by more resends.

**What failed.** A fix left the lines' time out of account on two shards. On real processes both cases above then kept 100 of 100. But the earlier bug was back: a complete search had 40 of 120 lines.
At the second send, the cluster is the same whether the lines were imported late, or were diverted when new and that copy has expired. The second case needs the other shard, and the first needs it left free.

**Why the fix that caused it stays.** The earlier bug lost live lines on a cluster of any size, after a shard's brief outage. This one loses lines only if they were old on arrival, and the horizon lags by about half a retention.

**Left to try.** Let the replicas replace a copy with a later one, so that a resend needs no other shard.

**Test.** `TestAThirdSendOfAnImportArrivesOnTwoShardsWhileTheHorizonLags` in `internal/write/ingest` shows the 503.
