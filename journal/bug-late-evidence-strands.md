# Late evidence of old disks strands a shard that has every line

State: open

**Found by** the simulation.

**How it showed.** Both holders of a line go back in turn, and each is made good by its proof. After more restarts or a rebuild, a gateway that had
been out of reach shows its marks. The shard is missing until `accept-loss`.
[One seed in 100,000](hundred-thousand-seeds.md#the-latest-two-runs) also stranded shards after an emptied disk and an old one, and is not diagnosed.

**Cause.** A replica keeps only its last repair and three other proofs, so it can no longer show that the loss was made good.

**What a fix needs.** Keeping every proof's record, which [grows without bound](remembered-proofs.md#left).

**Test.** `TestLateEvidenceOfARollbackThatWasMadeGoodStrandsNothing` in `internal/replication/replica`.
