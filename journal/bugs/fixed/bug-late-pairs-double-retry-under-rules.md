# A retry across the upgrade is stored twice if a rule goes by a newly read field

State: fixed

**Found by** an independent test of [the pairs that end a message](bug-leveled-message-loses-its-pairs.md), whose fix brought this bug.

**How it showed.** A rule matched `path:=/healthz`, and a message ended in that pair. Its request was retried after the upgrade to cluster version 5, and stored again, with a deleted line.

**Cause.** IDs cover what the rules make of each line, and the new fields changed that.

**Fix.** For each list of rules from before the upgrade, a gateway divides the request by the fields that it had then. Batches that are found keep their text.

**Test.** `TestARetryIsStoredOnceIfTheUpgradeFindsFieldsThatARuleGoesBy` in `write/intake`.
