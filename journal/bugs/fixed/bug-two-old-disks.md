# Two old disks give a complete answer without the later lines

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Two replicas were put back to old copies. The answer was complete with 1,000 lines of 2,000, though control knew a later epoch.

**Cause.** The two proved each other, and nothing compared them with what other members had seen.

**Fix.** Peers, control and gateways keep marks, and a replica that lacks one is lost. See [rollbacks](../../cluster/rollbacks.md).
[Some rollbacks leave no witness](../undecidable/bug-rollback-without-witness.md).

**What failed or was guessed wrong.** The first version kept only a gateway's latest marks, and 2 of 15,000 simulated histories still answered
wrongly.

**Cost.** A barrier takes about 11 µs of CPU, against 8 to 9.5. The shard is stranded until `accept-loss`.

**Test.** `TestTwoOldDisksAreNoticed` in `internal/server/node`; `TestTwoOldDisksAreNoticedByTheThird` in `internal/replication/replica`.
