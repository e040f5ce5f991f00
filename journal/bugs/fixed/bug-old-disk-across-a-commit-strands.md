# One disk that goes back just as a dead fellow is dropped strands its shard

State: fixed

**Found by** the simulation, as seed 96002062 at b0e2fb7a.

**How it showed.** A gateway last saved a batch on a pair whose shrink had yet to commit. Just after the commit, one disk went back to before that batch, and proved itself before anybody else noticed.
The shard was missing until `accept-loss`, with every line there.

**Cause.** The gateway's marks still named the dropped node as a holder. The same marks would follow if the process had gone back with its memory, lost a batch that only the dropped node shared,
passed for sound through the commit, and then rebooted.

**Fix.** A confirmation says whether its sender has caught up since a node began to leave. After two such, both members hold all that the leaving node had saved, and their own marks stand for it.
The gateway then takes that node's mark out of the simultaneous ones. It still shows it apart, since the shrink may be undone. The seed passes at b0e2fb7a with this change.

**What was weighed.** Trusting any proof from after the commit would lose the batch in the other history.

**What is left.** If the gateway's last batch and the disk's snapshot both fall between the shrink and the pair's catching up, normally milliseconds, the two histories still look alike. That [fails safe](../open/bug-late-evidence-strands.md).

**Cost.** Three bytes in a confirmation, while a node is leaving.

**Test.** `TestOneDiskThatGoesBackAcrossACommitStrandsNothing` and `TestALeavingNodeIsAHolderUntilBothMembersHaveCaughtUp` in `internal/replication/replica`.
