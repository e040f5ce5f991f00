# A moved sender's request is taken for the retry of an equal one

State: open

**Found by** an independent test of [the search for first tries](first-tries.md), which brought this bug.

**How it shows.** An alias moves to another dataset. Lines from before that are sent to the earlier dataset, and with the same key and body to `?dataset=ALIAS`. Both get 200, and only the earlier dataset has them.
By the code, the same holds for a role that has moved, and on an upgraded cluster for a tenant's request after an equal one with no tenant in the same dataset.

**Cause.** IDs do not cover the name or the role that led to a dataset. So the other request's batches are just those that a first try would have left.

**Why it is left.** To ignore them would repeat every such retry across a move. A fix needs the name in the IDs, or each batch to record the revision under which it was first taken.

**Test.** `TestABacklogIsStoredOnBothSidesOfAMovedAlias` in `write/intake` is expected to fail.
