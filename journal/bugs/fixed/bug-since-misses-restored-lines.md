# Restored lines are in no later `--since` backup

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** After a full backup, a restore of older lines, and a `--since` backup with a good overlap, the chain passed `--check` and restored 10 of 110 lines.

**Cause.** `--since` goes by arrival. Lines that are restored, or copied back from a given-up node, keep their old one.

**Fix.** Control dates the end of each such refill in the shard's entry. A backup reads a shard whole if that date is within its `--since`, or the doubt is still open.

**What was weighed.** Giving restored lines a new arrival would keep them for a whole retention more. Refusing the chain at the restore would tell the operator when it is too late.

**What failed.** The first fix dated only acknowledgements and given-up nodes. A tester of it brought the lost lines back on a member's own old disk, which control cannot tell from any restart.
So while a shard has a doubt, every restart or change of its nodes is dated.

**Cost.** The backups after a restore, an accepted loss or such a restart are full ones for those shards, until `--since` no longer reaches it. The map has one more field.

**Test.** `TestRestoredLinesAreInTheNextBackup` in `internal/cluster/backup`.
