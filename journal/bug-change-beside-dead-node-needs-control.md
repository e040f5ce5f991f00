# A change beside a dead node holds keyed requests while control is down

State: open

**Found by** an independent test of [the search for first tries](first-tries.md), which brought this bug.

**How it shows.** A node dies, the rules change, and control stops in the 3 s before it would drop the node. Keyed requests whose batches the change alters get 503 on that node's shards, even for new lines, until control or the node returns. Searches are complete. Nothing is lost or repeated.

**Cause.** A no takes every member's word, since the dead one may have an unacknowledged first try. Only control can end its membership.

**Why it is left.** Going by two replicas brings back [the repeats beside a paused node](bug-rule-change-beside-paused-node-doubles.md). Confirming the change later would not help, as it is in force by then. A fix needs a change to take effect only once silent members are dropped.

**Test.** `TestAChangeBesideADeadNodeHoldsNobody` in `write/intake` is expected to fail.
