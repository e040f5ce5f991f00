# A moved sender's request is taken for the retry of an equal one

State: fixed

**Found by** an independent test of [the search for first tries](../../replaced/first-tries.md), which brought this bug.

**How it shows.** An alias moves to another dataset. Lines from before that are sent to the earlier dataset, and with the same key and body to `?dataset=ALIAS`. Both get 200, and only the earlier dataset has them.
By the code, the same holds for a role that has moved, and on an upgraded cluster for a tenant's request after an equal one with no tenant in the same dataset.

**Cause.** IDs do not cover the name or the role that led to a dataset. So the other request's batches are just those that a first try would have left.

**Fix.** A batch counts as a first try only if it shows whose it is, or lies where the request belongs anyway.

- From cluster version 5, the first and last line of a keyed batch have a hidden field with the alias or the roles that chose its dataset. Built-in roles and a dataset's own name never move, and need none. IDs are as they were.
- An earlier batch has no such field. If it arrived before the move, it may be this sender's.
- One from before version 4 counts for a tenant only if its lines have that tenant's field.
- One whose evidence is deleted may be this sender's too.

**Cost.** A few bytes for each such batch. A retry that crosses a move has its first try read.

**What is left.** Where a batch only may be this sender's, [the request counts as its retry](bug-old-batch-does-not-show-its-sender.md).

**What failed.** Putting the alias and the roles into the IDs. An independent test found a retry stored twice, and a delete undone, when its token had gained a role. Arrivals alone miss another sender's request from before the move, and a retry renews them.

**Test.** `TestAKeyCountsInItsDatasetWhateverCarriesIt`, `TestAMovedSenderIsToldFromOneThatStayed`, `TestABacklogIsStoredOnBothSidesOfAMovedAlias` and `TestATenantIsToldFromAnotherSenderOfBeforeTheUpgrade` in `write/intake`. `TestAnotherTenantIsNotTakenForTheSenderOfAnOldBackup` in `cluster/backup`.
