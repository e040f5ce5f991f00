# After any change of the rules, some keyed requests are not diverted

State: fixed

**Found by** an independent test of [the search for first tries](../../replaced/first-tries.md), which brought this bug.

**How it shows.** The cluster's history has a change that alters batches, however old, and a shard goes missing. Keyed requests whose earlier home it is get 503 until it is back, if their lines are older than the gateway's survey. A gateway that starts then with no stored survey refuses new lines too. In a test that was 5 to 9 requests of 16. A sender that goes in order stops. Nothing is lost or repeated.

**Cause.** Only the missing shard can say that it has no first try. A survey answers for it only from the time when that gateway made it.

**Fix.** A survey now covers past times too, and answers for a missing home wherever no shard had a line at the change. Each change keeps its own first survey, so a later change that leaves a request alone costs it nothing. Gateways leave their surveys with up to 32 nodes, and a new gateway takes them from there.

**What is left.** Lines that are dated among those from before the change still get 503 while their earlier home is missing. So does every request that a change alters, if a shard has been missing ever since that change.
In each case there is a history in which that shard has the first try, and one in which it has not, and nothing in reach tells them apart. To list every batch's ID outside its shard would take memory without bound.

**What failed.** Taking lines that are dated after the change for new, beside a shard that was never surveyed. The model stored a request twice whose clock was a second ahead.

**Test.** `TestRequestsAreDivertedAfterAChange` in `write/intake`.
