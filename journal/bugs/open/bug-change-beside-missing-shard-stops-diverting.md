# A change of rules beside a missing shard refuses keyed writes

State: open

**Found by** an independent review of the tests that [an earlier fix](../fixed/bug-past-rule-change-stops-diverting.md) had replaced.

**How it shows.** The rules or datasets change while a shard is missing. Every keyed or precise request that the change alters then gets 503, until the shard is back. `apply` warns of it.

**Cause.** The missing shard may have a first try of any date, and no [survey](../../replaced/first-tries.md) can rule that out. Diverting without one [stored retries twice](../fixed/bug-cut-gateway-diverts-retry-by-old-rules.md).

**Left to try.** Keep a survey of each shard's times from before any change. That alone is unsafe: the shard may have taken a batch of any date since. It would have to tell others before it confirms one outside its surveyed times.

**Test.** `TestAGatewayWithNoSurveyDivertsNewLines` in `write/intake`.
