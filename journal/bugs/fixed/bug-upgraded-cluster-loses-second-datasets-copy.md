# An upgraded cluster took one dataset's lines for another's first try

State: fixed

**Found by** an independent test of [the search for first tries](../../replaced/first-tries.md), which brought this bug.

**How it showed.** A cluster with one dataset was upgraded, and gained another. A backlog went to the default one, and by `X-Scope-OrgID` to the new one, with the same key or `_id`s. Both got 200, and the new one stayed empty.

**Cause.** The IDs that the tenant's request would have had before the upgrade are those of a request with no tenant today.

**Fix.** Such IDs are no evidence of a first try in another dataset. [Senders with no tenant](bug-moved-sender-is-taken-for-retry.md) can still be mistaken so.

**Cost.** A tenant's retry that crosses both the upgrade and a move to another dataset is stored in each.

**Test.** `TestAnUpgradedClusterStoresABacklogInEachDataset` in `write/intake`.
