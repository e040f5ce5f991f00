# A restore leaves out lines that had expired, had been sent again, and were live at a delete

State: fixed

**Found by** a developer, in the output of an independent tester's script.

**How it shows.** A keyed request is backed up, expires, and is sent again. Something else is deleted while its lines are live. A restore of that backup leaves them out, and says that they had expired before a delete.
`--with-expired` brings them, and so does any backup that was taken after they came again.

By reading, the same holds if they came back by a restore that was never finished, or from a backup that has them under other arrivals: another cluster's, or a later one of its own. It also holds in a slice of time where the backup has other batches than those that came back,
and once the first of the batches that one restore brought back has expired again.

**Cause.** A delete's [horizon](bug-restore-brings-back-expired-secret.md) goes by the arrivals in the cluster's own backups. Nothing notes that those batches had arrived anew.

**Fixed in part.** The case in which it first showed, a finished restore of the cluster's own backup, [is fixed](bug-restore-leaves-out-revived-lines.md).

**Why that does not reach the rest.** A gateway cannot tell a request whose first copy has gone from a new one, so it has nothing to note. A delete would have to record the ID of every live batch, for good:
at least 600 MB for each day of the retention, at 1.2 million lines a second. Restoring the lines regardless would bring back the secrets that the horizon keeps out.

**What failed.** A bounded list was built. A batch that arrives anew keeps its timestamps, so once a delete was in force, it searched for the live lines that were dated before its horizon, and the lineage kept a mark of each one's batch.
A restore of the cluster's own backup spared those, and the test below passed. The list held 4,096 batches, from up to 200,000 lines that were found in 2 s. It lacked batches that were dated after the horizon, and backups did not pass it on.
With 300,000 old lines a delete took 1.0 to 1.1 s, against 0.4 to 1.0 s, and every change to the map carried up to 40 kB more.

An independent tester found that the second search overwrote the range in the audit entry of every confirmed delete in a cluster with a retention. As the query is only hashed, the range is the one readable trace of what was deleted.
So it was not released. That mistake is not inherent in the list, but there was no time to mend it and test it again.

**Fix.** [The delete now keeps its query](../../cluster/delete-rules.md), encrypted, so a restore leaves out only the lines that match. It no longer leaves out a line for having expired, and `--with-expired` is gone.

**Test.** `TestLinesThatWereSentAgainBeforeADeleteComeFromTheClustersOwnBackup` in `internal/cluster/backup`.
