# Late evidence of old disks strands a shard that has every line

State: open

**Found by** the simulation.

**How it shows.** A disk goes back, and its proof makes that good. A peer is then rebuilt eight times, and the first replica restarts after each. While a peer is being rebuilt once more,
a gateway that was out of reach throughout shows its marks. The shard is missing until `accept-loss`.
[One seed in 100,000](../../testing/hundred-thousand-seeds.md#the-latest-two-runs) also stranded shards after an emptied disk and an old one, and is not diagnosed.

**Cause.** A replica keeps only its last repair and up to eight other proofs, so it can no longer show that the loss was made good. It counts as lost, beside another that is.

**What is fixed.** Plain restarts push out no proof that matters, and [one old disk across a commit](../fixed/bug-old-disk-across-a-commit-strands.md) strands nothing.

Late marks also used to strand a shard whose members were all sound. Trying every number of rebuilds up to 14 showed that only 6 and 7 did so.
A replica told its peers of its last eight runs, but of only six proofs, so they saw the rollback and not what had made it good. It now keeps a proof for each run that it tells of. That adds two proofs at most to a record.

**What failed.** Keeping every proof was built, and the test passed. But each rebuild of a peer that a restart follows then adds to the record for good.
After 101 of them, two replicas' records had 14.5 and 27.3 kB, against 1.7 and 2.0 kB, so it was dropped.
Excusing any mark that is older than every proof would hide a real loss. Finding the batch that the mark names is not enough, since an earlier one may be gone.

**Test.** In `internal/replication/replica`, `TestEvidenceOlderThanEveryProofStrandsNothingBesideARebuild` has what is left, and `TestEvidenceThatIsOlderThanEveryRememberedProofStrandsTheShard` shows that it fails safe.
`TestLateEvidenceOfARollbackThatWasMadeGoodStrandsNothing` and `TestRestartsPushOutNoProofThatMadeARollbackGood` have what is fixed.
