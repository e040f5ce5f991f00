# A retry across a change is stored twice if its first try is out of sight

State: fixed

**Found by** reasoning about [the search for first tries](../../replaced/first-tries.md).

**How it shows.** A request reaches one replica, and is not acknowledged. That node stays down until it is dropped from the shard. A change alters the request's batches, and it is sent again. When the node returns, both tries are there. No line is lost.
The same goes for an acknowledged first try on nodes that were given up with `accept-loss`, once they return or a backup of them is restored beside the retry.

**Cause.** Only a shard's present members are asked.

**Why it was left at first.** Waiting for a dropped node would refuse keyed requests for as long as it is dead, which may be for good. A fix needs the members to remember each no, and a returning node to give up the batches that they have denied.

**Options that were worked through, and not built.** A returning node could discard the batches that no member has, if they are from before a change. But those may be the only copies of acknowledged lines, after two disks went back.
A gateway could ask the retired members too. That helps only if the node is back by the retry, and a dead one is the case at hand. Both leave the choice between a repeat and a loss, and the repeat is the safe one.

**Fix.** Lines are written only once two replicas have the request's [receipt](../../ingest/retry-receipts.md), so dropping one node cannot hide the plan by which they were written. A receipt that only the dropped node has came with no lines, and a later receipt outranks it. Nodes that return after `accept-loss`, and [one race](../../ingest/retry-receipts.md#what-is-left), are in the fault model.

**Test.** `TestAFirstTryOnANodeThatWasDroppedIsNotRepeated` and `TestALaterReceiptOutranksOneThatADroppedNodeBringsBack` in `write/intake`.
