# A request is stored twice if the rules change beside a paused node

State: fixed

**Found by** an independent test of retries.

**How it showed.** Requests that were sent once, just as a rule changed, came back by both the old rules and the new. The same happened to diverted ones, with no node paused.

**Cause.** Two replicas refused the batch, and the gateway divided it anew. The third, or a stand-in, had stored it or was about to.

**Fix.** A gateway finishes the division that it has sent, unless every recipient refused it. Another gateway takes no for an answer only once [every member has closed](../../replaced/first-tries.md) to the old rules.

**Cost.** See [the decision](../../replaced/first-tries.md#costs).

**Test.** `TestASettledReplicaHasEveryBatchOfTheEarlierRules` in `replication/replica`, and `TestARequestIsStoredOnceWhateverChangesAroundIt` in `write/intake`.
