# A precise retry is stored twice if control stops while adding shards

State: fixed

**Found by** a review of the fault model.

**How it showed.** Once a fence had held requests for 2 s, those with precise times [gave up their keys](../../ingest/own-keys.md#homes). Their retries were stored again.

**Cause.** That was a choice of availability over a right answer.

**Fix.** They keep their keys, and wait as keyed requests do.

**Cost.** If all of control stops in that tenth of a second, they get 503 until it returns.

**Test.** `TestAPreciseRequestKeepsItsKeyAtAFenceThatStaysShut` in `write/intake`.
