# A request with no key that is sent again after a refusal and a delete is lost

State: fixed

**Found by** an independent test of retries.

**How it showed.** A request got 503, its lines were deleted, and it was sent again. It got 200, and no search found it.

**Cause.** It was given the refused try's IDs, which the delete lists.

**Fix.** A refusal is remembered under a key that covers the cluster's deletes.

**Cost.** Such a retry is stored twice if it crosses any delete, as one with precise times is.

**Test.** `TestARefusedRequestIsStoredAnewAfterADelete` in `write/intake`.
