# After a loss, a restore applies another cluster's deletes unasked

State: fixed

**Found by** an independent tester of backups.

**How it showed.** A cluster had accepted a loss, and took a backup that was trimmed in a scratch cluster. Its given-up nodes returned, and their 1,000 lines were erased. Its own backup could not bring them back.

**Cause.** The [check](bug-restore-deletes-live-lines.md) counted only the lines that the shards held at that moment.

**Fix.** A record that the cluster does not list, in another cluster's backup, needs `--apply-deletes` whenever the cluster may have had more lines than it holds:
after a loss, once lines may have expired, or after an acknowledged restore, whose doubt may stand for a loss.

**Cost.** Some harmless restores need that flag. The first one into a new cluster does not, unless that is older than its retention. With a retention, its repeat does if it stopped before every record was committed.

**Test.** `TestARestoreDeletesNoLostLineUnasked` in `internal/cluster/backup`, and `TestWhichClustersMayHaveHadMoreLines` in `internal/model/shardmap`.

**Since then,** a restore has come to [need an empty target](../../cluster/restore.md), and the test is `TestARestoreDeletesNoLostLineUnasked`.
