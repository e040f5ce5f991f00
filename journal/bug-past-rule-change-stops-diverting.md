# After any change of the rules, some keyed requests are not diverted

State: open

**Found by** an independent test of [the search for first tries](first-tries.md), which brought this bug.

**How it shows.** The cluster's history has a change that alters batches, however old, and a shard goes missing. Keyed requests whose earlier home it is get 503 until it is back, if their lines are older than the gateway's survey. A gateway that starts then with no stored survey refuses new lines too. In a test that was 5 to 9 requests of 16. A sender that goes in order stops. Nothing is lost or repeated.

**Cause.** Only the missing shard can say that it has no first try. A survey answers for it only from the time when that gateway made it.

**Why it is left.** Taking silence for no would store retries twice. A fix for new gateways needs the survey to be shared, through the map or between gateways. Old lines need evidence of first tries outside their shard.

**Test.** `TestAGatewayWithNoSurveyDivertsNewLines` in `write/intake` is expected to fail.
