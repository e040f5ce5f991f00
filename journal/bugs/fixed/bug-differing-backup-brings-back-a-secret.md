# Another backup of an earlier cluster brings back an expired secret that was deleted

State: fixed

**Found by** a developer, while fixing [the opposite mistake](bug-restore-leaves-out-lines-never-imported.md). It is what remains of [an older bug](bug-predecessors-backup-brings-back-a-secret.md).

**How it shows.** A cluster is rebuilt from a backup. A secret in those lines expires, and is deleted. Another backup of the first cluster is restored, which has more or fewer batches in the secret's slice of time.
The secret is back, and the command says to repeat the delete. That does not happen if [the first backup is named too](bug-named-backup-keeps-no-secret-out.md).

It also comes back, with no notice, if it reached the deleting cluster through one between whose backup differed in that slice: by lines of its own, another part's, or ages that began anew.
It comes back too if a restore gave its lines new arrivals over some time, and the delete's horizon [fell within that time](bug-rerun-restore-disarms-a-delete.md).

The very same backup brings it back if an unrelated one was restored between the secret's expiry and the delete, and its lines were still live. An independent tester of restores found that.
The command says to repeat the delete, as it does whenever the cluster's own lineage spares an import only for a renewal. That notice can be needless, if the lines did outlive the delete.

**Cause.** Without the imported backup's files, nothing says which of its batches are also in another's. A fingerprint says that a slice differs, and not in which batch. Nor has an import each batch's own renewal. The restore keeps them all, since a loss is worse.

**What failed.** Renewing only the imports that a backup is seen to have, or names, [left out live lines](bug-restore-leaves-out-lines-never-imported.md).

A bounded list was built too. The lineage kept a mark for each batch of the latest imports, up to 4,096 in all, and where a backup differed from such an import, just the marked batches were left out.
On real processes, with an import of 600 batches, no secret came back, where 8 had. It took up to 40 kB in every change to the map, and did nothing for larger imports, for renewals or for a cluster between.

An independent tester found that it brought secrets back in silence. A mark was of a batch's ID and its arrival, and replicas keep different arrivals for a keyed request that reached two gateways at once.
So the same batch from another replica passed for a new one, and the notice was dropped because there was a list. In two runs 38 and 41 of 200 secrets came back with no notice. Without the list 151 do, and the command says to repeat the delete.
So it was not released. Keeping the notice beside the list should mend that, and there was no time to test it.

**What was weighed.** None of these was built.

- Keeping each import's batch IDs, and each one's renewal, would be exact. At 1.2 million lines a second that is at least 600 MB for each day of a backup, kept for good and carried by every later backup. All the records of deletes may take 64 MiB.
- A sketch decodes only a small difference, and says nothing of renewals. So it leaves out the unrelated restore and the cluster between.
- Refusing a restore that is in doubt would refuse ordinary ones, since two backups that were taken under load differ. The operator could then only go ahead, and repeat the delete, as the notice asks today.

**Fix.** [The delete now keeps its query](../../cluster/delete-rules.md), encrypted, so a restore tests each line, and no longer needs to recognize backups. The lineage and its fingerprints are gone.

**Test.** `TestAnUnrelatedRestoreBringsBackNoSecret`, `TestADeleteKeepsOutNoLineThatABackupLacked` and `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup`.
