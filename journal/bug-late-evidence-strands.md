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

**A second form needs only one old disk.** The simulation found it, as seed 96002062 at b0e2fb7a. A gateway last saves a batch on a pair whose shrink has yet to commit. Just after the commit, one disk goes back to before that batch,
and proves itself before anybody else notices. The gateway's marks still name the dropped node. The same marks would follow if the process had gone back with its memory, lost a batch that only the dropped node shared,
passed for sound through the commit, and then rebooted. So the shard is stranded.

Trusting any proof from after the commit would mend that, and lose the batch in the other history, so it was not done. Left to try: a confirmation could say that its sender has caught up in the epoch, and the gateway would then stop naming the dropped node.
`TestOneDiskThatGoesBackAcrossACommitStrandsNothing` shows this form.

**Test.** `TestLateEvidenceOfARollbackThatWasMadeGoodStrandsNothing` in `internal/replication/replica`. `TestRestartsPushOutNoProofThatMadeARollbackGood` has the part that is mended, and `TestEvidenceThatIsOlderThanEveryRememberedProofStrandsTheShard` shows that the rest fails safe.
