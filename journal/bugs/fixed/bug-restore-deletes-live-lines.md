# A restore deletes the cluster's own lines, and does not say so

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** An operator restored a backup into a scratch cluster, deleted most of it there, backed that up, and restored it into the first cluster.
That said "Restored 10 lines", and removed 1,000 others for good.

**Cause.** A restore commits the records of its backups' deletes, to hide their blanks. Lines keep their IDs from one cluster to another.

**Fix.** Before it changes anything, a restore asks every shard for the batches of each record that the cluster does not list. If any is there, it is refused, and says how many lines
would go. `--apply-deletes` goes ahead. `--yes` alone does not, since the manual has it in every restore.

**Cost.** An older backup and a later one need that flag if they go into a new cluster by two commands. One more endpoint.

**Test.** `TestARestoreDeletesNoLineUnasked` in `internal/cluster/backup`.
