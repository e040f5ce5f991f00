# Late evidence of old disks strands a shard that has every line

State: open

**Found by** the simulation.

**How it showed.** Both holders of a line go back in turn, and each is made good by its proof. After more restarts or a rebuild, a gateway that had
been out of reach shows its marks. The shard is missing until `accept-loss`.
[One seed in 100,000](hundred-thousand-seeds.md#the-latest-two-runs) also stranded shards after an emptied disk and an old one, and is not diagnosed.

**Cause.** A replica keeps only its last repair and up to six other proofs, so it can no longer show that the loss was made good.

**What narrows it.** Any four restarts used to push out the proof that mattered. A replica now drops first the proofs that a later one stands for, so
plain restarts push out none. It takes four or more rebuilds of a peer, each followed by a restart, or the loss of the disk that has the record.

**What failed.** Keeping every proof was built, and the test passed. But each rebuild of a peer that a restart follows then adds to the record for good.
After 101 of them, two replicas' records had 14.5 and 27.3 kB, against 1.7 and 2.0 kB, so it was dropped. A higher bound was not tried.

**What a fix needs.** Keeping every proof's record, and handing it on, which [grows without bound](remembered-proofs.md#left). Finding the batch that a
gateway's mark names is not enough, since an earlier one may be gone.

**Test.** `TestLateEvidenceOfARollbackThatWasMadeGoodStrandsNothing` in `internal/replication/replica`. `TestRestartsPushOutNoProofThatMadeARollbackGood` has the part that is mended, and `TestEvidenceThatIsOlderThanEveryRememberedProofStrandsTheShard` shows that the rest fails safe.
