# A retry by another token or name, or across the upgrade, is stored twice

State: fixed

**Found by** an independent test of [the fix for moved senders](bug-moved-sender-is-taken-for-retry.md), which brought this bug.

**How it showed.** A retry whose token had one more role was stored again, with its deleted lines. So was one that crossed a move and the upgrade to cluster version 5, and one of a tenant whose name a mask covers.

**Cause.** The first fix put the alias and the roles into IDs, ignored earlier batches in another dataset, and looked for a tenant's name as it was sent.

**Fix.** IDs are as before, and a batch records its way in a hidden field. Earlier batches go by their arrival. A tenant's field is compared as the rules left it.

**Test.** `TestAKeyCountsInItsDatasetWhateverCarriesIt` and `TestARetryAcrossTheUpgradeIsStoredOnce` in `write/intake`.
