# A drop rule took lines that its query spared

State: fixed

**Found by** an independent test of rules.

**How it showed.** `-level:(warning OR error OR critical)` dropped Python's WARNING and CRITICAL lines.

**Cause.** Ingest stores a level under its usual word. Searches and deletes each respelled their levels to suit, and rules did not.

**Fix.** All go through `Query.ToRun`.
A rule may now divide a request otherwise, so to a retry the upgrade counts as a change of the rules. Until cluster version 4, a keyed request is first divided as an earlier gateway would.

**Test.** `TestARuleReadsLevelsAsASearchDoes`, `TestARetryCrossesTheChangeInHowRulesAreRead`.
