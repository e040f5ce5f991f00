# A replica that got a batch only from a late retry lets its resend go early

State: open

**Found by** an independent tester of the core.

**How it showed.** With a retention of 16 s, one node was paused while keyed requests were saved. A retry reached it 3 s later, before its pull did.
They were sent again when the horizon lay between the two arrivals, and the other two nodes took them anew, and confirmed first.
Complete answers then had 30 to 60 of 100 lines, for nearly a retention, in 4 of 4 runs. The other two replicas keep the lines.

**Cause.** The node's copy, from the retry, has not yet expired when its peers list the new one. Listings had no arrivals, so it took the batch for held, and its cursors passed it. Then its own copy went.
The gateway would divert the batch if it heard of that copy, but it has stopped at two confirmations.

**What failed.** [Renewing the copy in place](renewals.md) kept 100 of 100, but caused worse bugs.

**What is fixed.** Listings have arrivals. If a replica's copy has under a quarter of the listed one's time left, it defers that entry, and fetches the batch once the horizon has passed its own copy.
Nothing waits meanwhile. Its stored cursor stays before the entry, so a restart lists it again. The tester's case then keeps 100 of 100, in 3 of 3 runs.

**What is open.** A node that lacks the batch for over a quarter of a retention, and then gets a retry, still shows the bug. So does any while it or its peers run an earlier release.

**Left to try.** A larger share was not built. A replica cannot tell a copy that arrived anew from a very late retry's, so the holders of the first copy would fetch that retry's when theirs expired.
A resend after the retention would then find a live copy on all three, and one of old lines would go early everywhere. As it is, that needs a retry in the last quarter of the retention, which reaches only a node that still lacks the batch.

**Cost.** Under a retention, about 9 more bytes and a comparison for each listed batch. A restart while an entry is deferred lists the peer's log again from there.

**Test.** `TestACopyFromARetryDoesNotStandForOneThatArrivedAnew` in `internal/replication/replica`, and for what is open `TestACopyFromALateRetryDoesNotStandForOneThatArrivedAnew`.
