# A retry across a change is stored twice if its first try is out of sight

State: open

**Found by** reasoning about [the search for first tries](first-tries.md).

**How it shows.** A request reaches one replica, and is not acknowledged. That node stays down until it is dropped from the shard. A change alters the request's batches, and it is sent again. When the node returns, both tries are there. No line is lost.
The same goes for an acknowledged first try on nodes that were given up with `accept-loss`, once they return or a backup of them is restored beside the retry.

**Cause.** Only a shard's present members are asked.

**Why it is left.** Waiting for a dropped node would refuse keyed requests for as long as it is dead, which may be for good. A fix needs the members to remember each no, and a returning node to give up the batches that they have denied.

**Test.** `TestAFirstTryOnANodeThatWasDroppedIsNotRepeated` in `write/intake` is expected to fail.
