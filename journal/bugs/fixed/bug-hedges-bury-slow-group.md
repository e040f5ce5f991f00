# Hedges triple the load on a slow group of replicas, for good

State: fixed

**Found by** a run on 600 machines.

**How it showed.** Each search sent such shards 3 to 6 attempts, and the group never worked off its backlog.

**Cause.** The budget for hedges was fleet-wide, so a few shards could spend it all.

**Fix.** Each shard has an account, which a winning hedge refunds. See [hedges that cannot win](../../searching/slow-groups.md).

**What failed or was guessed wrong.** Ranking nodes by absolute lateness was much worse than nothing.

**Cost.** A shard in debt is not raced unless its node is silent.

**Test.** `TestHedgesSpareAGroupWhoseReplicasAreAllSlow` in `internal/read/scatter`; `TestASlowGroupIsSparedHedgesAndNamedByStatus` in
`internal/server/gateway`.
