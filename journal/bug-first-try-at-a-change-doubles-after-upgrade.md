# A request that is saved as the cluster version rises can be stored twice

State: open

**Found by** an independent check of clients' records, in a rolling upgrade.

**How it shows.** A keyed request comes by an alias while control commits the raise to version 5. The alias later moves, and the request is sent again. It is then in both datasets. So is one that was saved just as its alias moved under version 4, and is sent again after the upgrade.

**Cause.** A batch that [does not show its sender](bug-old-batch-does-not-show-its-sender.md) counts as a first try only if it arrived before the raise. That is dated before it is committed, and before gateways have it.

**Left to try.** A margin after that date. It would also widen the time in which another sender's equal request is taken for a retry, and lost.

**Test.** `TestAFirstTryThatIsSavedAsTheUpgradeCommitsIsKnownAfterAMove` in `write/intake`.
