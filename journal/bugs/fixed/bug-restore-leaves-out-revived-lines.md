# A restore leaves out lines that an earlier restore had brought back before a delete

State: fixed

**Found by** a developer, in the output of an independent tester's script.

**How it showed.** A retention is set too short, and the cluster's own backup brings the lines back. Something else is deleted while they are live. The nodes then lose their disks, and the same backup is restored.
It left out all 1,000 lines, and said that they had expired before a delete.

**Cause.** A delete's [horizon](bug-restore-brings-back-expired-secret.md) goes by the arrivals in the cluster's own backups. Nothing noted that those batches had arrived anew.

**Fix.** A restore of the cluster's own backup notes in the [lineage](bug-restore-leaves-out-lines-never-imported.md) a fingerprint of just the batches that arrived anew, and the earliest of their new arrivals.
Until a delete's horizon passes that, every delete has searched them, so a restore keeps each slice in which its backup has those very batches.
A batch that `--with-expired` forced past a delete is not noted. [Other ways of arriving anew](bug-renewed-lines-are-left-out.md) are not covered.

**What was weighed.** Imports go by the latest of their new arrivals. Here that would let a secret back that the old rule kept out.

**Cost.** One more list in the map, with an entry of up to 350 bytes for each such backup. Members of earlier releases drop it, and the lines are then left out as before. Such a restore needs control at its end,
and a later one reads its backups once more. If the lines were lost with their disks at the time of a delete, they now [come back with any match](bug-lost-line-escapes-a-delete.md), as other lost lines do.

**Test.** `TestLinesThatWereLiveAtADeleteComeFromTheClustersOwnBackup`, `TestOnlyBatchesThatOutlivedTheDeleteAreExempt` and `TestLinesThatADeleteMissedStayOutAfterTheyHaveBeenForcedIn` in `internal/cluster/backup`.

**Since then** [a delete keeps its query](../../cluster/delete-rules.md), which has replaced this fix. `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup` has replaced the tests of the lineage.
