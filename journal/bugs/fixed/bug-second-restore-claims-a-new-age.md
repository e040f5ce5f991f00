# A second restore says that lines' age counts from it, though they go at the first one's time

State: fixed

**Found by** an independent tester of restores.

**How it showed.** With a retention of 20 s, a backup of expired lines was restored twice, 15 s apart. The second run said "Their age now counts from this restore", and 16 s later all were gone.

**Cause.** The gateway counted a batch as renewed before it asked whether a shard had a copy, which keeps its arrival.

**Fix.** It counts those batches apart, and the command says that their age still counts from the earlier arrival.

**Cost.** One more key in a gateway's reply. An earlier release's command says nothing of those lines.

**Test.** `TestASecondRestoreClaimsNoNewAge` in `internal/cluster/backup`.
