# Control gives replicas to a disk that still fails

State: fixed

**Found by** an independent test of failing disks.

**How it showed.** A node's replicas moved away from its failing disk, and control then moved them back. Being the emptiest node, it was also the first choice for any repair or drain.

**Cause.** Only a replica's report said that a disk fails, so a node with none passed for sound.

**Fix.** A node with no replica writes and syncs a file every 5 s, and says in its heartbeat if that fails or hangs. It then gets no replica, and `status` names it.

**Cost.** That write, on nodes that are idle.

**Test.** `TestANodeWithNoReplicaSaysThatItsDiskFails` in `internal/server/node`.
