# The first rule reorders an upload that is being saved

State: fixed

**Found by** an independent test of rules.

**How it showed.** Of 400,000 lines with one timestamp, number 274,854 came first. The rules had gone from none to some, or back, between two of its chunks.

**Cause.** IDs begin with a hash of the request, which has the cluster's secret in it only while there are rules.

**Fix.** From cluster version 5, a chunk takes the same hash as the one before it. A retry asks for both kinds.

**Test.** `TestALargeRequestKeepsItsOrderAsRulesComeAndGo` in `write/intake`.
