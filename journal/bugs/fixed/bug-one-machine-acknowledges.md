# One machine acknowledges a line alone

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** One node was restarted with another's `--machine`, and the third was killed. Writes were still acknowledged, and `status` had said
healthy.

**Cause.** A quorum counted two nodes, and trusted placement to keep them on two machines.

**Fix.** Each confirmation names its machine, and a quorum needs two. `status` names such a shard, and one replica moves. See
[who is answering](../../cluster/identity.md#machines).

**What failed or was guessed wrong.** Checking the map instead would be stale while control is down. The planner had a second way to the same state,
through a learner.

**Cost.** Until the replica has moved, each write needs the third node.

**Test.** `TestOneMachineNeverAcknowledgesAlone` in `internal/server/node`.
