# A restore counts deleted lines as restored

State: fixed

**Found by** an independent tester of backups.

**How it showed.** A backup had 200 lines, of which 101 were then deleted. Its restore said "Restored 200 lines", and a count gave 99. The number that "had passed the retention" was too high as well, and included the backup's own blanks.

**Cause.** The first was the manifest's total, and the second the sum of the batches' sizes.

**Fix.** The command reads the cluster's records and the backups', and leaves their lines out of every count. It says how many stay deleted.

**Cost.** A restore first fetches each of the cluster's records that its backups lack.

**Test.** `TestARestoreCountsNoDeletedLine` in `internal/cluster/backup`.
