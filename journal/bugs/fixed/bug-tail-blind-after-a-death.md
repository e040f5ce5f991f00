# After a node's death and a later flood, a tail leaves out late lines for good

State: fixed

**Found by** an independent tester of tails, who tried [an earlier fix](bug-tail-repeats-after-node-returns.md) that caused it.

**How it showed.** A node died for good while a tail followed a backfill. After a later burst of 20,000 batches, the tail left out 35 to 50 of every 200 new lines dated within that backfill, with a gap, on a healthy cluster.

**Cause.** The last batches read from the dead log lie past every survivor's cursor into it, so they never settle. The burst pushed them out of the list, and their span of timestamps stayed in doubt.

**Fix.** A flood spares the oldest 2,048 unsettled batches of logs that the tail has left, [unless the present log is known to hold them](bug-restart-makes-tail-drop-late-lines.md). They stay listed, so nothing is in doubt.
A survivor could instead name the listed batches that it passes over, but it passes over only those beyond the tail's mark.

**Cost.** They take up to a quarter of the list's room. Any more are forgotten as before.

**Test.** `TestAFloodAfterADeathLeavesNoLastingDoubt` in `internal/read/explore`.
