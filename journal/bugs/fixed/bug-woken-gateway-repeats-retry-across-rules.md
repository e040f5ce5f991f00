# A gateway that was paused stores a keyed retry twice after a change of the rules

State: fixed

**Found by** an independent test of retries.

**How it showed.** Over half of the retries that waited at a frozen gateway were stored again.

**Cause.** It asked only the nodes that it had lately heard, which was none, and took that for no.

**Fix.** It asks until [the answers settle the question](../../replaced/first-tries.md), and otherwise replies 503.

**Cost.** See [the decision](../../replaced/first-tries.md#costs).

**Test.** `TestARequestIsStoredOnceWhateverChangesAroundIt` in `write/intake`.
