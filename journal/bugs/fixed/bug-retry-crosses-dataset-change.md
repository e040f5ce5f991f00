# A keyed retry is stored twice, or undoes a delete, after a change of the datasets

State: fixed

**Found by** an independent test of retries.

**How it showed.** A tenant was given its own dataset, and its retry was stored there too, with a line that had been deleted. The lines of a removed dataset came back in `default`.

**Cause.** IDs cover the dataset, and only changes of the rules were remembered. A removed dataset's lines were stored anew under other IDs.

**Fix.** [The history](../../replaced/first-tries.md) has changes of names, aliases and roles too. A delete's record counts as proof of a first try. A retry that is bound to one counts a removed dataset's lines as dropped.

**Cost.** See [the decision](../../replaced/first-tries.md#costs).

**Test.** `TestARetryAcrossTheRemovalOfADatasetIsStoredOnce` in `server/gateway`, and `TestARequestIsStoredOnceWhateverChangesAroundIt` in `write/intake`.
