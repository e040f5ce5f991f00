# A retry after a new mask splits counts from searches

State: fixed

**Found by** an independent test of retries.

**How it showed.** A mask was added, and retries were diverted. `NOT user:=ann` then found 60 lines, and counted none. A resend that renewed its lines also replaced their text.

**Cause.** Masks are no part of an ID, so two copies of a batch had different text. A count takes the home's copy, and a search any that matches.

**Fix.** If an earlier list gives the same IDs and other text, the gateway asks for each stored batch, and writes that very text again.

**Cost.** A change of masks alone now counts as one that alters the requests that they touch, with [its costs](../../replaced/first-tries.md#costs). Nodes of release 0.3.1 do not send the text.

**Test.** `TestEveryCopyOfABatchHasOneText` in `write/intake`.
