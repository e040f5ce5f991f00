# Adding shards repeated retried lines that were dated ahead

State: fixed

**Found by** an independent check of what clients sent and got back.

**How it showed.** A request with precise times and no key, dated 18 s ahead, was tried three times in 0.1 s while shards were added. Complete answers had it three times, though control was well.

**Cause.** So that senders need not wait for a control that has stopped, a request that the fence would hold [gave up its own key](../../ingest/own-keys.md#homes). It did so at once, and so in every ordinary growth too.

**Fix.** It waits for the fence to open, as a keyed request does. It gives up only once that fence has held requests at its gateway for 2 s. A wait for each request would have slowed every sender for as long as control was stopped.
A control that takes over 2 s at the fence still counts as stopped.

Three senders sent each such request twice, through several growths. Before, 27 of 2,738 requests were stored twice. After, none of 2,597 was.

**Test.** `TestAPreciseRequestKeepsItsKeyAtAFenceThatOpens` in `internal/write/intake`.
