# A node that reaches control but not its peers is never replaced

State: fixed

**Found by** a review of the guarantees.

**How it showed.** Searches and writes go around it, and `status` names it. Its shards stay on two working replicas until an operator stops or drains
it.

**Cause.** Control drops only a node that it misses itself, since [a cut can make healthy peers miss each other](../../cluster/silent-members.md).

**What failed.** Copying first and then swapping, as for a slow disk, passed the planner's tests and hung on real processes: a learner pulls from every member.

A second fix dropped a node that both fellows had missed for `--replace-after`, and gave it no replica for a day. An independent tester of it found two faults, so it was undone:

- When two replicas could not open connections, control dropped the healthy third. Searches were then partial, where all 173 had been complete without the fix.
- A cut of 40 s emptied a zone of two nodes for a day. Losing another zone then left half of the shards missing.

A third fix waited 15 minutes, and asked that the two who stay hear each other, and that the node's own zone have a spare which a peer hears. In the planner's tests it replaced the node, and neither of those faults showed.
But a new controller moved three healthy replicas back onto the unreachable node, so it was dropped. It was not run on real processes.

**Fix.** Control [quarantines](../../searching/sick-machines.md#quarantine) a node whose fellows miss it and hear each other, and then treats it as down. The mark is in the map, so it outlives a controller.
It is lifted as soon as the node and all others can connect, and at most one node in 20 has it.

**Cost.** A node that is cut off while it has no replica is noticed only once a copy to it has waited for 15 s. One that is cut from only some of its fellows is kept.

**Test.** `TestANodeThatNoPeerReachesIsReplaced` and its neighbours in `internal/cluster/placement`, which cover the three faults above, and the fault tool's `sick-node-isolated`.
