# A precise retry is stored twice across a delete, if its first try is hard to find

State: open

**Found by** reasoning about [the fix for diverted first tries](bug-diverted-precise-retry-crosses-delete.md).

**How it shows.** A request with precise times and no key is saved while its home and its first stand-in are both missing. Other lines are deleted, and its retry is stored again.
The same goes for a retry whose shard takes over a second to answer, or whose gateway has just woken and has yet to hear the nodes. No line is lost.

**Cause.** Only those two shards are asked for the request's earlier key, and silence counts as no.

**Why it is left.** Each backlog request would put hundreds of questions after a delete, and be refused while any shard was missing. A fix needs a [survey](first-tries.md) after each delete.

**Test.** `TestAPreciseRetryOfARequestThatPassedItsStandInCrossesADelete` in `write/intake` is expected to fail.
