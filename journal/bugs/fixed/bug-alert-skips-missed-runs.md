# After an outage a rule skips most of its runs

State: fixed

**Found by** an independent test of alerts.

**How it showed.** After 45 s without a shard, a rule with a threshold or a `for` never fired.

**Cause.** `Due` stepped by the range, or jumped to the present.

**Fix.** Every missed run is made in order. [The decision](../../interfaces/alert-order-and-notices.md) has the rest.

**Cost.** More runs after an outage, at up to five times the usual rate. A rule that is always slower than its `every` raises `AlertRuleFailing`.

**Test.** `TestEachMissedRunIsMadeUpOrReported` and `TestOverlappingFaults` in `internal/read/alerting`.
