# A diverted try is repeated across a change of the rules

State: fixed

**Found by** a recorded fault run, and by reasoning about [the search for first tries](../../replaced/first-tries.md).

**How it showed.** A request was stored by new rules, and retried at a cut-off gateway that had the old ones: 9 to 15 lines of 120 were stored twice. The same went for a diverted first try that was cold by the time of the change, or whose stand-in had been missing ever since.

**Cause.** Any shard can stand in for a batch's home. A gateway waited 2 s for its survey, and then took the home's no for the cluster's. A survey also left out the archive.

**Fix.** A no takes every shard's word, by the survey or by its answer. A shard that has given it takes no batch of the old rules. A survey has the cold segments too.

**Cost.** After a change beside a missing shard, every request that can be a retry, and that the change alters, gets 503 until the shard is back. Before, only those whose earlier home it was did. `apply` says so.

**Test.** `TestAGatewayThatIsCutOffDoesNotDivertARetryByOldRules` and `TestAFirstTryOnAMissingStandInIsNotRepeated` in `write/intake`.
