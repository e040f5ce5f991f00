# A precise retry is stored twice across a delete, if its first try is hard to find

State: fixed

**Found by** reasoning about [the fix for diverted first tries](bug-diverted-precise-retry-crosses-delete.md).

**How it shows.** A request with precise times and no key is saved while its home and its first stand-in are both missing. Other lines are deleted, and its retry is stored again.
The same goes for a retry whose shard takes over a second to answer, or whose gateway has just woken and has yet to hear the nodes. No line is lost.

**Cause.** Only those two shards are asked for the request's earlier key, and silence counts as no.

**Why it was left at first.** Each backlog request would put hundreds of questions after a delete, and be refused while any shard was missing. A fix needs a [survey](../../replaced/first-tries.md) after each delete.

**Fix.** The first request that may be such a retry makes its gateway survey the shards, once for each delete. The survey tells which shards have stood in for batches of which times, and those are asked too. It needs no fence, since it only adds places to look, and only a copy that a replica shows untouched counts as a yes.

Silence still counts as no. If the shard that holds the first try takes over a second, the retry is stored again, and the manual says so.

**What was not built.** The count of deletes could go into the [receipt](../../ingest/retry-receipts.md), and out of its name. But a receipt does not say whether a delete has taken the lines. A delete's rule also takes copies that it never counted, so only the copy itself can show that, and writing the old IDs without it could lose lines. The receipt would also have to be replaced by another plan, which breaks its one invariant. And waiting for silent shards would refuse every backlog beside a missing shard after any delete.

**Test.** `TestAPreciseRetryOfARequestThatPassedItsStandInCrossesADelete` in `write/intake`.
