# A moved sender's request is taken for the retry of an equal one

State: fixed

**Found by** an independent test of [the search for first tries](first-tries.md), which brought this bug.

**How it shows.** An alias moves to another dataset. Lines from before that are sent to the earlier dataset, and with the same key and body to `?dataset=ALIAS`. Both get 200, and only the earlier dataset has them.
By the code, the same holds for a role that has moved, and on an upgraded cluster for a tenant's request after an equal one with no tenant in the same dataset.

**Cause.** IDs do not cover the name or the role that led to a dataset. So the other request's batches are just those that a first try would have left.

**Fix.** A batch counts as a first try only if it shows whose it is, or lies where the request belongs anyway.

- From cluster version 5, a key's IDs cover the alias or the roles that chose its dataset. Built-in roles and a dataset's own name never move, so their IDs stay.
- A batch with earlier IDs counts only in the request's present dataset.
- One from before version 4 counts for a tenant only if it has that tenant's field, or all its lines are erased. The replica reads it to see.

**Cost.** One key and body are stored twice in a dataset if they come by two of its names, or by different roles. A first try from before version 5 is repeated in the new dataset of its alias or role.

**Not kept.** Recording each batch's revision would not help: the other sender's request may be from before the move too.

**Test.** `TestAMovedSenderIsToldFromOneThatStayed`, `TestABacklogIsStoredOnBothSidesOfAMovedAlias` and `TestATenantIsToldFromAnotherSenderOfBeforeTheUpgrade` in `write/intake`. `TestAnotherTenantIsNotTakenForTheSenderOfAnOldBackup` in `cluster/backup`.
