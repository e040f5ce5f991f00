# A retry whose lines are dated ahead is stored twice after a change of the rules

State: fixed

**Found by** an independent test of retries.

**How it showed.** Lines that were dated 20 minutes ahead were sent again 16 minutes after a mask was added, and came back twice.

**Cause.** The lines' times were taken for when the request was first made.

**Fix.** [A survey of the shards](../../replaced/first-tries.md) says which times they held at the change. No clock is trusted.

**Cost.** See [the decision](../../replaced/first-tries.md#costs).

**Test.** `TestARequestIsStoredOnceWhateverChangesAroundIt` in `write/intake`.
