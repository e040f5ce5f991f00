# A replica that got a batch from a retry lets its resend go early

State: open

**Found by** an independent tester of the core.

**How it shows.** With a retention of 16 s, one node was paused while keyed requests were saved. A retry reached it 3 s later, before its pull did.
They were sent again when the horizon lay between the two arrivals, and the other two nodes took them anew, and confirmed first.
Complete answers then had 30 to 60 of 100 lines, for nearly a retention, in 4 of 4 runs. The other two replicas keep the lines.

**Cause.** The node's copy, from the retry, has not yet expired when its peers list the new one. Listings have no arrivals, so it takes the batch for held, and its cursors pass it. Then its own copy goes.
The gateway would divert the batch if it heard of that copy, but it has stopped at two confirmations.

**What failed.** [Renewing the copy in place](renewals.md) kept 100 of 100, but caused worse bugs.

**Test.** `TestACopyFromARetryDoesNotStandForOneThatArrivedAnew` in `internal/replication/replica`.
