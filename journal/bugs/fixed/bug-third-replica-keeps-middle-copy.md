# A replica that got a batch only from a late retry lets its resend go early

State: fixed

**Found by** an independent tester of the core.

**How it showed.** With a retention of 16 s, one node was paused while keyed requests were saved. A retry reached it 3 s later, before its pull did.
They were sent again when the horizon lay between the two arrivals, and the other two nodes took them anew, and confirmed first.
Complete answers then had 30 to 60 of 100 lines, for nearly a retention, in 4 of 4 runs. The other two replicas keep the lines.

**Cause.** The node's copy, from the retry, has not yet expired when its peers list the new one. Listings had no arrivals, so it took the batch for held, and its cursors passed it. Then its own copy went.
The gateway would divert the batch if it heard of that copy, but it has stopped at two confirmations.

**What failed.** [Renewing the copy in place](../../replaced/renewals.md) kept 100 of 100, but caused worse bugs.

**A first, partial fix.** A replica whose copy had under a quarter of the listed one's time left deferred that entry, and fetched the batch once its own had expired.
A retry that came over a quarter of a retention late still showed the bug. A larger share would have made resends of old lines go early on all three.

**Fix.** A replica fetches any listed copy that arrived later than its own, at once, and [masks the earlier](../../storage/batch-index.md). Nothing is deferred.

**Cost.** Each listed batch takes 9 more bytes, with or without a retention.

**Test.** `TestACopyFromARetryDoesNotStandForOneThatArrivedAnew` and `TestReplicasConvergeOnTheLatestArrival` in `internal/replication/replica`.
