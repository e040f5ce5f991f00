# A request that is saved as the cluster version rises can be stored twice

State: fixed

**Found by** an independent check of clients' records, in a rolling upgrade.

**How it shows.** A keyed request comes by an alias while control commits the raise to version 5. The alias later moves, and the request is sent again. It is then in both datasets.

**Cause.** A batch that [does not show its sender](bug-old-batch-does-not-show-its-sender.md) counted as a first try only if it arrived before the raise. That is dated before it is committed, and before gateways have it.

**Fix.** Such a batch counts for 10 minutes after that date. A margin alone would take another sender's equal request for a retry, and lose it. So for an hour after the raise, even a batch that comes by its dataset's own name says so.

**What is left.** A request that is saved just as its alias moves under version 4 [cannot be told](bug-old-batch-does-not-show-its-sender.md) from another sender's.

**Test.** `TestAFirstTryThatIsSavedAsTheUpgradeCommitsIsKnownAfterAMove` and `TestAMovedSenderIsToldFromOneThatStayed` in `write/intake`.
