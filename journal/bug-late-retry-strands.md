# A retry that comes over half a retention late can strand a shard needlessly

State: open

**Found by** the author of the [check of saved batches](bug-repair-lacks-a-saved-batch.md), which causes it.

**How it shows.** With a retention of an hour, a first attempt reaches only one replica, which is then cut off. The retry is saved on the other two 40 minutes later, and its gateway saves nothing more on that shard.
The first copy expires, the replicas restart, and the shard is stranded until `accept-loss`. Nothing was lost. A retry after one minute strands nothing.

**Cause.** The third replica keeps its own, older copy, which expires first. The gateway's mark says that every copy lasts until half way from the horizon to the retry's arrival (`keptUntil`).
Between the two times, the replica takes the expired batch for a lost one.

**Left to try.** A replica that meets a later arrival of a batch that it holds could store that copy too, so that all three expire together. It was not built.
Shortening the mark's time instead would let real losses pass unnoticed sooner.

**Test.** `TestALateRetrysExpiredBatchIsNotOwed` in `internal/replication/replica`.
