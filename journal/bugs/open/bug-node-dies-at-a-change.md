# A node that dies just at a change of rules holds keyed writes, if control stops too

State: open

**Found by** an independent review of the tests that [an earlier fix](../fixed/bug-change-beside-dead-node-needs-control.md) had replaced.

**How it shows.** Keyed requests for that node's shards get 503, until control or the node is back.

**Cause.** A change waits for silent nodes to be dropped. But a node can stop in the milliseconds after it has answered, and only control can drop it.

**What failed.** Going by two replicas brings back [the repeats beside a paused node](../fixed/bug-rule-change-beside-paused-node-doubles.md).

**Test.** `TestAChangeBesideADeadNodeHoldsNobody` in `write/intake`.
