# A change of rules beside a missing shard refuses keyed writes

State: open

**Found by** an independent review of the tests that [an earlier fix](../fixed/bug-past-rule-change-stops-diverting.md) had replaced.

**How it shows.** The rules or datasets change while a shard is missing. Every keyed or precise request that the change alters then gets 503, until the shard is back. `apply` warns of it.

**Cause.** The missing shard may have a first try of any date, and no [survey](../../replaced/first-tries.md) can rule that out. Diverting without one [stored retries twice](../fixed/bug-cut-gateway-diverts-retry-by-old-rules.md).

**Left to try.** Keep a survey of each shard's times from before any change. That alone is unsafe: the shard may have taken a batch of any date since. It would have to tell others before it confirms one outside its surveyed times.

**Test.** `TestAGatewayWithNoSurveyDivertsNewLines` in `write/intake`.

## The same refusal after an upgrade

**Found by** the fault tool: `fault run --plain --nodes 9 --upgrade-from PROGRAM --faults pair/away --scenes 2 --seed 536828757`, with the program of 0.6.0. It breaks `available` about 540 times.

**How it shows.** A request has a key or precise times, and a line that is older than the upgrade. While a zone and one more node are away, it gets 503. Nothing is lost, and newer lines are taken.

**Cause.** An upgrade can change how lines are read, so it counts as a change of the rules. A request with an older line may have a receipt from before it, and a shard with one replica in reach cannot say for sure that it has none.
The guarantees allow this refusal, and the tool's judge does not. We first blamed the search for first tries without receipts, but the count is the same without it.

**Left to try.** Count only those upgrades that change how lines are read. Or let a lone replica with an arbiter answer for receipts, as it does for searches.

No test but that round shows this form.
