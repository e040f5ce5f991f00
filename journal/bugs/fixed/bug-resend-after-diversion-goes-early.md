# A diverted request with old or future times goes early, if it is resent both before and after the retention

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** With a retention of 20 s, keyed requests were diverted, and were sent again after 10 s and after 25 s. The last is owed a whole retention. At 40 s a complete search had 70 to 90 of 120 lines.

**Cause.** The first resend goes to the home shard, which knows nothing of the stand-in's copy, and stores its own. The second resend takes that copy for the first, and within the retention.

**A first, partial fix.** A gateway also counted a retention from any other copy that it meets, and from the time of the batch's earliest line. A copy from before the end of that does not serve a resend from after it,
which goes to another shard. If every shard has a copy, it waits for the horizon to pass one that is older than the retention. The tester's case then keeps 120 of 120.

**What failed.** The first version put that new copy on the shard to which an outage diverts the batch. With the home down, a later resend took it for the first, and an import's 100 lines went within 9 s.
An independent tester of restores found that. The copy now starts one shard further on.

On two shards that was not enough: with the home down, the tester's case lost 100 of 100. So while the home cannot be asked, a stand-in's copy of lines that are dated before the retention
serves only for a sixteenth of a retention. That covers plain retries. A later resend goes to another shard, or waits for the home, and the case keeps 100 of 100.

**What that left open.** Within that sixteenth, such a resend can go early by as much.
Once the first copy has gone, the lines' time is all that is left of its arrival. So the lines can still go early, by at most the distance between the two. That is seconds for live logs, and up to a retention for an import.
They are always kept for a whole retention from the resend in between.

No rule that keeps a first arrival can be exact there. The cluster is the same whether the request was first saved with that copy, and must keep that arrival, or was diverted earlier, and must arrive anew.
Renewing every resend would keep the lines in both cases. With another copy on another shard each time, a rerun import would double the disks' load, and that fails once every shard has one.

**What failed next.** A gateway was built that asks for a [renewal in place](../../replaced/renewals.md) whenever a copy is over a sixteenth of a retention old, and its lines are dated as far from its arrival.
On two shards with a retention of 80 s, an import was sent again after 55 s, and counted once its first arrival had expired. Of 100 requests it kept 100, but of 12,000 only 8,205, since a shard kept 4,096 renewals.
It also gave a later arrival to resends that must keep their first, which failed two tests. It was dropped, and so were renewals.

**Fix.** The question of which copy was the first has gone. [Every acknowledgement keeps its lines for a retention](../../storage/batch-index.md): whichever shard takes a resend
replaces a copy that is older than the grace. The lines' own times play no part, and the gateway's rules above are deleted.

**Test.** `TestOnlyACopyThatWillLastARetentionMayStandForAResend` in `internal/write/ingest`. The simulation's `-retention` holds every acknowledgement to that, diverted or not.
