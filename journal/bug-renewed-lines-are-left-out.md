# A restore leaves out lines that had expired, had been sent again, and were live at a delete

State: open

**Found by** a developer, in the output of an independent tester's script.

**How it shows.** A keyed request is backed up, expires, and is sent again. Something else is deleted while its lines are live. A restore of that backup leaves them out, and says that they had expired before a delete.
`--with-expired` brings them, and so does any backup that was taken after they came again.

By reading, the same holds if they came back by a restore that was never finished, or from a backup that has them under other arrivals: another cluster's, or a later one of its own. It also holds in a slice of time where the backup has other batches than those that came back,
and once the first of the batches that one restore brought back has expired again.

**Cause.** A delete's [horizon](bug-restore-brings-back-expired-secret.md) goes by the arrivals in the cluster's own backups. Nothing notes that those batches had arrived anew.

**Fixed in part.** The case in which it first showed, a finished restore of the cluster's own backup, [is fixed](bug-restore-leaves-out-revived-lines.md).

**Why that does not reach the rest.** A gateway cannot tell a request whose first copy has gone from a new one, so it has nothing to note. A delete would have to record the ID of every live batch, for good:
at least 600 MB for each day of the retention, at 1.2 million lines a second. Restoring the lines regardless would bring back the secrets that the horizon keeps out. Neither was built.

**Test.** `TestLinesThatWereSentAgainBeforeADeleteComeFromTheClustersOwnBackup` in `internal/cluster/backup`.
