# A write that the new rules refused is finished beside its retry

State: fixed

**Found by** the model of [the search for first tries](../../replaced/first-tries.md), once it had missing shards.

**How it showed.** One gateway sent a request by the old rules, and its sender retried at another, which had the new ones. Both were stored.

**Cause.** A gateway finished any division that some recipient had not refused. It did so even after every member had told the other gateway that it neither had that division nor would take it.

**Fix.** It asks the same question, and gives the division up on a no. It still finishes it if a shard's members have changed meanwhile, since [a dropped node may have it](bug-first-try-on-a-dropped-node.md).

**Test.** `TestEachSendersRequestIsStoredOnceInAnyHistory` and `TestARequestIsStoredOnceWhateverChangesAroundIt` in `write/intake`.
