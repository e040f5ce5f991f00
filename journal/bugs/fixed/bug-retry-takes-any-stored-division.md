# A retry makes up for lines that were dropped from another sender's equal request

State: fixed

**Found by** the model of retries, with fresh seeds: 2 histories in about 3,000.

**How it showed.** Two senders used one key and body, under different rules. The first was stored whole, and its retry added the lines that a rule had dropped from the second.

**Cause.** Both [divisions](../../replaced/first-tries.md) were stored, and the gateway went by whichever was reported first.

**Fix.** It hears of them all, and takes one that it has begun to write, or else one with this sender's very mark, then the one that drops the fewest lines, then one whose mark has moved with it, and then the latest. Going by the latest alone renewed another sender's batch, which thereby lost that one's mark.

32,000 more histories had six repeats, each with two such senders. In two, the present division was stored, and was not among those compared. It now is.
In two, a sender renewed the other's batch in its own dataset, since neither's mark had been read. Marks are now read whenever several divisions are stored.
One is the cost below, and in the last [a batch had two carriers](bug-old-batch-does-not-show-its-sender.md).

**Cost.** A retry that crosses a change waits up to 200 ms for a slow or missing shard, and then goes by what it has heard. If that is another sender's equal request, the lines that it makes up for can be stored twice.
A keyed retry that finds its first try takes one more round trip.

**Test.** `TestAWholeRequestMakesUpForNoLinesThatAnotherSenderLost`, `TestARetryThatIsStoredWholeByThePresentRulesMakesUpForNothing`, `TestARetryLeavesTheMarkOfAnotherSenderInItsDataset` and `TestARetryRenewsItsOwnBatchBeforeAnotherSenders` in `write/intake`.
