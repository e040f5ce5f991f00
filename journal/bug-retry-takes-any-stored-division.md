# A retry makes up for lines that were dropped from another sender's equal request

State: fixed

**Found by** the model of retries, with fresh seeds: 2 histories in about 3,000.

**How it showed.** Two senders used one key and body, under different rules. The first was stored whole, and its retry added the lines that a rule had dropped from the second.

**Cause.** Both [divisions](first-tries.md) were stored, and the gateway went by whichever was reported first.

**Fix.** It hears of them all, and takes one that it has begun to write, or else the one that drops the fewest lines, then one that shows its own mark, and then the latest. Going by the latest alone renewed another sender's batch, which thereby lost that one's mark.

**Cost.** A retry that crosses a change waits up to 200 ms for a slow or missing shard, and then goes by what it has heard.

**Test.** `TestAWholeRequestMakesUpForNoLinesThatAnotherSenderLost` and `TestARetryRenewsItsOwnBatchBeforeAnotherSenders` in `write/intake`.
