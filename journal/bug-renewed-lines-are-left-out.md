# A restore leaves out lines that had expired, had come back, and were live at a delete

State: open

**Found by** a developer, in the output of an independent tester's script.

**How it shows.** A retention is set too short, and a backup brings the lines back. Something else is deleted while they are live. The nodes then lose their disks, and the same backup is restored.
It leaves out all 1,000 lines, and says that they had expired before a delete. `--with-expired` brings them.

**Cause.** A delete's [horizon](bug-restore-brings-back-expired-secret.md) goes by the arrivals in the cluster's own backups. Nothing notes that those batches had arrived anew.
By reading, a sender's retry after the retention does the same, and so does a restore that was never finished.

**Left to try.** Note a restore of the cluster's own backup in the [lineage](bug-restore-leaves-out-lines-never-imported.md), with its fingerprint and renewals, and exempt those batches from each horizon that they outlived.
No fix has been built.

**Test.** `TestLinesThatWereLiveAtADeleteComeFromTheClustersOwnBackup` in `internal/cluster/backup`.
