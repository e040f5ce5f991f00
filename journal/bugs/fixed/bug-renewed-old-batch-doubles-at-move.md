# A batch that is renewed after the upgrade is repeated at a move

State: fixed

**Found by** an independent test of [the fix for moved senders](bug-moved-sender-is-taken-for-retry.md), which brought this bug.

**How it showed.** A request from before cluster version 5 was sent again under a new mask, and once more after its alias had moved. It was stored in both datasets.

**Cause.** The first resend gave the batch a new arrival and its old text, which does not name the alias.

**Fix.** Every write of a batch adds that field, if it lacks it.

**Test.** `TestABatchThatIsRenewedAfterTheUpgradeShowsItsAlias` in `write/intake`.
