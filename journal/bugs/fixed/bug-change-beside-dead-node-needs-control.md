# A change beside a dead node holds keyed requests while control is down

State: fixed

**Found by** an independent test of [the search for first tries](../../replaced/first-tries.md), which brought this bug.

**How it shows.** A node dies, the rules change, and control stops in the 3 s before it would drop the node. Keyed requests whose batches the change alters get 503 on that node's shards, even for new lines, until control or the node returns. Searches are complete. Nothing is lost or repeated.

**Cause.** A no takes every member's word, since the dead one may have an unacknowledged first try. Only control can end its membership.

**Fix.** Before such a change, the controller asks every node for a heartbeat, and waits until each working shard's silent member is dropped. Senders go on by the old settings meanwhile, so they no longer wait those 3 to 5 s either.

**Cost.** `apply` takes up to 7 s longer beside a node that has just stopped, or that control cannot hear.

**What is left.** A node may stop in the milliseconds between its answer and the change, and control in the seconds after. Requests then get 503, since going by two replicas brings back [the repeats beside a paused node](bug-rule-change-beside-paused-node-doubles.md).

**Test.** `TestAChangeBesideASilentNodeHoldsNobodyOnceControlIsDown` in `server/gateway`.
